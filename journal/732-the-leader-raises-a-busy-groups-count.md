# The leader raises a busy group's count

**The problem.** A crash in a seal or a free can leave a share's count too low. A recount needs a moment in which none of the group's parts moves, and is forgotten if whoever noticed dies.
So a busy group's count could fall with each crash, and its limit bound less and less. In the simulator, 20 pages were still uncounted 20 s after the crash.

**The decision.** While a limit is set, the leader [counts a server's parts](../crates/control/src/leader/shares/counts.rs) after any seat has changed its generation, for at most a twentieth of its time.
The parts that were sealed both before and after it read a count are a lower bound for that count. It adds what is lacking by an FAA, which commutes with the moves.

| Option | Verdict |
|---|---|
| The leader does the old recount after each reclaim | That survives a crash, but never succeeds in a busy group. |
| A CAS to the lower bound, by anybody | It loses to any move during a READ of the whole table. |
| An FAA by anybody | Two who notice would both add. |
| Keep the parts' sizes between counts | It saves READs, but costs the leader memory for every part. |

**What is left.** Parts that come or go during the last two READs of the table can hide as many missing pages, until the group is quiet or the next count. Seals that race can pass a limit by about as much.
If another's recount lands just before the FAA, the count is too high until the exact recount that follows each FAA. Without a limit, only `status` shows the count, and the leader reads nothing.

**Tests.** `room/count-of-a-busy-group`, with a planted bug.

The first version set a timer in every pool. That shifted the random choices of `groups/rejoin-unseen`, whose seed 10 then failed: a format took 0.5 s longer, and the scene has 0.2 s to spare. The timer was needless and is gone, but that scene still depends on how long its format takes.
