# A large fleet takes turns at a dry ring

**Status:** adopted in `3c723bb`, and mostly superseded. Keeping a ticket and drawing lots for the sweep stand. One back-off has replaced the turns and the test for a
contended ring (decisions [41](41-one-budget-for-the-reserves.md) and [43](43-a-dry-ring-is-visited-at-a-fixed-rate.md)).

## The problem

When 640 clients want four times what is returned, no policy can serve them. But the attempt cost
200,000 round trips a second and filled the machine, and on a full machine grabs overran their deadlines. The work
grew with the shortage. We measured with `scripts/outsider tidewell`, whose workers hoard for 18 s; all its runs are in
[the independent check](runs/independent-check.md).

## The options that failed

None of these was committed: each broke a promise or did not help.

- **Turns by the number of seats.** A lone prober then got one lane's batches a tick, and pages were up to 4.7 s late.
- **Leaving the newest batches alone**, by a margin that follows the round trip. It fell to nothing when round trips
  were short, and takers still outran givers. Keeping the ticket avoids the problem. What is left of the margin is in
  the test for "contested", without which a saturated ring looked deep and nobody took turns.
- **Keeping a ticket for one more try.** The second try came at once, and failed too.
- **Background threads at nice -15.** They starved everything else, the checker included, for seconds at a time.

## The choice

| Waste | Rule |
|---|---|
| A taker passed a slot whose giver was slow, and so made a skipped batch. Under load, most were. | It **keeps the ticket** for 400 ms and tries it in later transactions. Among rivals it does not retry at once. |
| A transaction that gave and took could draw the ticket of its own unfinished give. | It stops short of it. |
| 2,560 drivers went for the same few batches whenever they saw one. | At a **contested** ring, each goes once a **turn**: up to a tick, by the number of rivals. A ring is contested if others took over 32 batches in the last tick, and under four a lane are left that are finished. |
| All of them swept, and found the same skipped batches. | About 32 a tick do, **by lot**, and they leave the newest to those who kept the tickets. |
| Every waiting worker rang a driver that could do nothing yet, and then slept out its 5 ms. | A driver says when it will next take. Workers do not ring before then, and are refused at once if that is over 20 ms away. |
| A client that had stopped grabbing went on fetching for its remembered demand, and shed it again. | Remembered demand keeps pages, but fetches none. |

Fleets of up to 64 take no turns. Rivals are counted from the heads' movement less our own draws, so one hungry
client among 640 idle ones is not slowed.

The simulator's `crowds` suite runs these rules under faults, on one server. How batches are dealt among several is
left to its [`pools` suite](11-simulate-the-shipped-code.md#several-servers), whose fleets are small.

## Wrong guesses

**The wrong guess** that cost most: for eight runs we blamed `hung` on the allocator's appetite, while the memory nodes
ran in real time as an experiment. That alone raised the slow grabs from a few dozen a run to thousands. About one slow
grab in a hundred is not explained by the kernel's count of its wait for a core. We found no allocation in them, and a program
that only sleeps did not show the gap, so we do not know its cause. We could only make slow grabs rare.

**A bug that this uncovered.** A client that resumed after an outage did not count the fleet for up to 2.4 s. Meanwhile
it took an idle share as if it were alone, and no turns. It now counts at once.
