# The simulator runs whole wardens

**Status:** adopted, in `testing/sim`.

## The problem

[Only the wardens fence a seat now](700-the-wardens-fence-on-evidence.md). The simulator's wardens had been bare detectors, most runs had none, and its checker counted every client as a watcher.

## The design

Each simulated warden has the shipped `Verdicts`, and takes the voters from real rolls. Pleas and polls suffer the pauses, delays and cuts of both ends. A crash is either a kill, which sends a FIN, or a dead machine.

A run has one of two kinds of council.

- With `voters`, one, three or five wardens vote, watch every server and suffer every fault. Three quarters of the storms have that, and so has every scene of `pleas`.
- Otherwise one voter only listens and is never struck, and the script's wardens have no vote. If each of those had a vote, a script that pauses one reclaimer and starts another would only test the lack of a majority.
  A client that starts on an unwatched server brings a warden along, which gives way to the script's first own.

Our first port let pleas through everywhere. Nearly all scenes passed, but several planted bugs survived, because pleas kept the seats that a broken renewal would have lost.
So no plea arrives in the trains of pauses, on the narrow and congested links, and in the second run of each play.

## What it found

| Fault | Scene | Fix |
|---|---|---|
| A seat stayed overdue while its client pleaded. Wardens that came back from a cut fenced it before the client had connected again. | `pleas/wardens-cut-off` | A detector's silence begins anew with each plea that its warden hears. |
| The time in which a member only pleaded counted towards its keep time. After a kill, its group ended at once. | `groups/pleading-member` | A fence counts for 4 s of the keep time. So a dead machine's group may last up to 26 s longer than its keep time. |
| The roll's bytes put four first batches into one narrow queue at once, which broke sessions. Before, the slowest reply had taken 952 ms of the 1,000 allowed. | `leases/one-narrow-queue` | Before a session's first long list, one slow round trip makes it take turns. |
| A distant warden took its link for narrow. Writing tallies had given it the empty round trips that tell the two apart. | `leases`, seed 134 | It makes such a round trip while it is in doubt. |
| On a vast server, a reclaim that left the search to a later one had its open takes looked at only once, and some stayed. | `fleets/vast-server` | The later search waits for those too. |
| An idle client read 1,513 bytes a second, where 1,400 are allowed. | `tests/watching.rs` | It reads the roll in every second scan, which gives 1,237. |

Two fixes for the narrow queue failed on all 64 seeds: reading the roll beside the next scan, and halving the delay that counts as a queue. All sessions had begun in that queue, so the quickest round trip was already 81 ms.

## Deleted, since clients no longer watch, search or reclaim

- `fleets/starved-watcher`, `groups/far-searcher` and `groups/far-searchers-in-a-crowd`.
- The variant `wardens idle` of each play.
- The demand that `leases` reaches the branches `WaitedForArrivals` and `SuspicionInherited`.
- 31 planted bugs of deleted rules, and `untried-server-answers`, which needed tallies to do harm.

## Changed expectations

| Scene | Change | Reason |
|---|---|---|
| The checker | A recovery's clock needs a watching warden and most voters, and begins anew when most voters restart or pause. A cut stops it only if pleas are cut too. A watcher beside under half of the servers counts only against an ended client. Distant clients get no allowance. A fence of a client that most voters could hear is a violation. | The new promises. |
| The checker | A page that one commit both took and gave counts as given when a confirmed return begins. | It already excused a finish that was on its way, but missed this case. `leases/train-of-a-waiter` met it with seed 10. |
| Every run's end | The warden stays while a fresh client drains the pool. | That client no longer reclaims. |
| Counts of dials, SYNs and round trips | They leave wardens out. | Their limits are for clients, and most of those scenes had no warden. |
| `groups/far-member-in-restarts`, `groups/far-member-in-pauses` | The member is cut off from the leader only, and no longer from all wardens. | **A guarantee is lost.** A distant client that can neither renew nor plead for a lease looks dead, even if a flapping server is to blame. |
| `corners` (a lone warden in a crash loop), `leases` seed 74 | The client that never gets through to the node reaches the wardens. | The same. |
| `homes/island`, `homes/island-of-half` | The warden is the only voter, and the doomed insider is killed. | A dead machine on an island now waits for the cut's end. |
| `groups/long-lease` | Only a crash makes the group last for the long lease. | The least keep time is 4 s in every pool. |
| `groups/no-seat`, `groups/narrow-bystander`, `groups/lost-root`, storms with parcels | The servers have the wardens' seat. | Clients no longer lend theirs. |
| `moves/host-without-a-seat` | The clients that must lose two seats are cut off from the wardens too. | Their pleas would keep those. |
| `groups/close-long-after` | It demands the first run's end, and no longer sleeps for 20 s. | Failing leaders can stop the keep time for longer, as with seed 17. |
| `restores` (waking beside a silent server) | Every other home must serve the client, and not just server 1. | With five servers, server 1 need not be a home, as with seed 412. |
| `leases` seed 117 | After a warden's death the next has 5 s, and not 3 s. | No count is inherited. |
| `leases` (a narrow reclaimer, a reclaiming bystander, a slow reclaimer), `ordeals` (last words) | Wardens are the reclaimers. | Clients no longer are. |
| `leases/watchers`, two waves of deaths, a short-lived fleet | The same faults, beside a warden. | They keep their seeds, so that no other scene is renumbered. |
| `tests/watching.rs` | The fleet has a warden, whose bytes count. | The limits are unchanged. |
