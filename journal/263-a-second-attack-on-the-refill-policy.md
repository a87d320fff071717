# A second attack on the refill policy

**Status:** one defect is fixed, and one is open. A reviewer who wrote none of the code read `policy/`, `driver/serve.rs`, `driver/search.rs`, `ring/` and `lease/moves.rs` at 3a7f8b6.
Suspicions were tried through the C library on real processes, on a busy machine.

One bug had been planted in the reviewer's copy: a client reused its returns although others were waiting. The reviewer found it by reading, before comparing copies or running the tests, and then starved a client with it for 6 s.

## Fixed: clients that came and went put off a skip

A waiter skips those ahead of it when their turn has passed. Any departure from the list restarted that wait, also the departure of a client at the back that had given up.
[The first attack](207-an-attack-on-the-refill-policy.md) noted this without trying it. We killed hungry clients, returned one page, and timed how long that page lay in the ring while two clients kept asking.

| Killed waiters | Clients that ask every 3 s | The two askers are | Before | Now |
|---|---|---|---|---|
| 50 | 40 | near | 3.4 s | 0.18 to 0.23 s |
| 20 | 8 | 40 ms away | 7.3 s | 0.85 to 0.89 s |

The turn of a distant waiter had made it worse, because a departure in each 0.56 s was then enough. A departure now restarts the wait only if a ticket has been drawn since the wait began, or if it was a skip.
On paper, we also considered a restart at every draw. But tickets that find nothing would then put the skip off in the same way.

The planted bug is `passer-by-puts-off-a-skip`. Three older scripts kept a client from skipping by means of this very defect. They now let other waiters skip, and their planted bugs are still caught.

## Open: callers that ask seldom

A client learns its caller's gap at the second refusal, so a contested page comes only at the third try. With a gap of 0.6 s that took 1.2 s, and promise 4 allows 1 s beside one other asker.
A gap of 2 s or more is never learnt. A caller that asked every 2.1 s beside eight hungry clients got nothing in four tries.
To cure both, a client would have to keep pages for seconds after a single refusal, and the last pages of a pool would then lie with clients that have stopped asking.

## Found by reading, and left

A distant waiter leaves its own polls out of the sum of round trips, but not its own draws. So it may take itself for another distant waiter, and be more patient than it need be.

## Suspicions that were wrong

- **A distant client starves.** Beside 8 near clients, it was served within 0.55 s from 40 ms away and within 1.5 s from 120 ms. Beside 60, it took 1.4 s and 2.3 s. Among 40 clients that were all 120 ms away, it took 2.4 s.
- **Dead distant waiters hold a page for over a second.** Four of them held it for 0.57 s.
- **Callers with gaps of 0.24 to 1.5 s starve.** Each was served within 3.1 s.

The rest was checked only by reading.

- **A transaction that stands in for a tick makes something late.** The next renewal and scan are due at most 450 ms after the last, and a rotating client's returns are due after 440 ms.
- **The timer spins or oversleeps.** It is set between 1 ms and 450 ms ahead at any rate of demand, and a worker still wakes the client if the reserves fall faster.
- **A crash in a merge loses or doubles a page.** The record names every slot, and a reclaimer finishes those slots before it lets anybody undo a claim.
