# An attack on the cache, the timers and transfers

**Status:** three defects are fixed.

A reviewer who wrote none of the code read commit e6f8668 in order to break it. The reading covered the protocol's `cache`, `transfer`, `servers` and most of `driver`, the typed ids,
the library's `client`, `page`, `os`, `runtime`, `io`, `data/transfer` and `data/stream`, and the client's end of TCP. The reviewer's copy had one planted bug, which the reading found:
a range was checked by the larger of its offset and its length, so a write could spill into the next page.

## What broke

| What happened | Cause | Fix |
|---|---|---|
| The background thread ran no driver for 780 ms, which is longer than a validity window. Six threads were returning 12 million pages while a grab waited beyond the client's limit. Plain loops of grabs and returns gave 45 ms. | A review that has missed a return is due again at once. The timers' task then found nothing to wait for, and reviewed 147,093 times without yielding. Only a gap in the returns ended that, so a lease could have been lost. | The task yields whenever its next review is overdue. Its longest run in the same load is now 0.1 ms. |
| A grab of `usize::MAX` pages closed the client, in a build that checks overflow. | While a server has never answered, the pool's size is unknown, so the size reached the policy's arithmetic. | The size is bounded, as the other two measures of demand already were. |
| After the writer that was given to `Stream::drain_local` had panicked, every call on the stream panicked. | The lock was poisoned, although the stream was unchanged. | The stream uses the lock that outlasts a panic. |

Our first fix woke the thread through its eventfd for a missed return. That left runs of up to 188 reviews, probably because reused pages fall due a few microseconds apart. The yield covers every cause, so it replaced that fix.

Each fix has a test that fails without it. None has a planted bug: a simulated review takes no time and no worker runs during it, and the simulator has neither such grabs nor streams.
A temporary assertion in nine suites showed that the simulator yields there only while a client closes.

## What held

Ten threads read and wrote with deadlines from 50 us to 2 s, two used streams, and one closed clients in mid-write. Meanwhile three nodes were restarted, and a relay held and reset connections.
Three runs of 70 s, of which the last had these fixes, gave 917,186 good transfers, 91,636 refused ones and 18,889 streams. No byte was wrong, no READ landed after its call had failed, and no page or lease was lost.
The latest transfers ended 84, 82 and 173 ms after their deadlines, on a machine of 32 cores with a load of 30 to 400.

## Suspicions that were wrong

These were settled by reading.

- The timerfd is never read. Setting it again clears its count, so each expiry is a new edge. An event that is stale costs one look at the clock.
- Two event loops on one thread share their sleepers. Each then wakes the other's sleepers when they are due, which is harmless.
- A sleep that is overdue ends without yielding, so other loops might spin too. The driver's and the prober's loops post a verb or move their time forward in each round.
- A revocation might hit a later channel in the same slot. That channel draws its id after the slot was freed, so its id is greater.
- A server's record might keep `is_table_empty` after a drain. Each look of the watcher sets that flag afresh.
