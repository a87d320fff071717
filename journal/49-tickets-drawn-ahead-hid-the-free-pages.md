# A client draws at most four tickets ahead

**Status:** superseded by [decision 175](175-one-window.md). It was adopted, in `crates/protocol/src/ring/ticket.rs` and `driver/search.rs`.

## The problem

Two symptoms had no explanation, and the model showed neither.

- The first second of `step` missed 4 to 23% of its grabs, on a pool with 18% free and a machine with idle cores.
- When the pool ran dry, refusals began while 3% of it was free, and those pages took 2 to 3 s to reach a worker.

We had every client of a real fleet log its view of the rings. Just before the step, a ring showed 1,200 batches. It had 10,500.

A busy client draws the tickets for its next transaction along with its commit, which saves a round trip. It drew as many as the last transaction had used, up to 32 for each server.
The benchmark fills the pool with large grabs, so each client then went idle with about 14 tickets for each server. Their batches lay behind the heads, where the counters do not show them.
Every client worked out its budget from a ninth of the free pages, and met the step with half of its idle share. Any burst of large grabs would do the same to a real fleet.

At a dry ring it was worse. A client did not count its own tickets, so it did not use them. It drew lots for a sweep instead. Every sweeper then tried the oldest batch first,
all but one lost, and each loser threw its whole list away and backed off for 225 ms.

## Options

| | First second of `step` through C, misses in % | Longest wait of a free page in `dry`, s | Commit |
|---|---|---|---|
| As it was | 4.0, 5.4 | 2.0, 3.1 | 850f084 with `X=,0,0`; dce3ee7 and a0c5670 |
| A hungry client uses its own tickets, and reads its list again before it backs off | | 1.4, from 2.2 on a smaller load | 1c059c7 |
| **That, and at most four tickets ahead** | 0.073, 0.073 | 0.65 | 3a819fb |

A transaction of more than four batches now spends a round trip on its draws, which is little beside what it moves. Drawing no tickets ahead at all would add a third to the round trips of the peak, so we did not build that.
At the peak, the fleet's tickets still hide about 3% of the pool. Clients stop drawing ahead long before a ring runs dry.

The same log showed that a seat freed its spare ledger segments one or two at a time for 20 s after a burst, with a round trip for each. It now frees them in a few larger steps (ff067bc).
We did not time that change alone, and no test fails without it.

## Wrong guesses

- We blamed the step on cold caches and page faults, and then on the slow rise of the estimate of demand.
- The model fills its pool with small grabs, so it never had many tickets. A model shows only what its traffic does.
- Our first log on the full fleet went to one file. The clients queued for that file's lock, and the run collapsed for that reason alone.
