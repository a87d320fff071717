# The cold grab is measured in real time, and the control queue polls before it sleeps

**Status:** adopted. `keelring-lab cold-grab` is the measurement.

## The problem

The documents said that a grab which finds nothing reserved takes 7 us. That figure came from the simulator, whose
processors take no time. A real cold grab wakes the background thread, makes two or three round trips, decodes a batch,
writes a ledger record, and wakes the worker.

## How it is measured

    STAND_IN_PREFAULT=1 scripts/stand-in keelring-lab cold-grab --rdma

One client without a reserve holds 86,000 pages of one full-size, aged server. Before each timed grab it uses up
its last batch, returns as many older pages, and rests for 1 ms. Only grabs that the library counts as cold are in the result.

## The options

On a NIC, a round trip is shorter than an interrupt and a wake-up. So a work list now polls its completion queue for
20 us before it sleeps. It lets the thread's other tasks run every microsecond, so the round trips to several servers
still overlap.

Each row is three alternating runs of 1,500 grabs at 85b3149, on a busy machine. For the first row, the loop in
`wait_for` (`crates/verbs/src/ibverbs/session.rs`) was skipped.

| The control queue | Best, us | p50, us | p99, us |
|---|---|---|---|
| Sleeps on every round trip | 91, 88, 70 | 122, 128, 134 | 291, 221, 1,429 |
| **Polls for 20 us** | 54, 37, 35 | 85, 105, 98 | 182, 2,803, 253 |

On a quiet machine with 32 cores, b3028c2 gave a best of 54 us, a p50 of 78 us and a p99 of 173 us in 3,000 grabs.

## The choice, and the wrong guess

Polling stays, and the documents give the measured figure. We had hoped that the round trips were most of a cold grab.
They are at most four, of under 4 us each. The rest is two wake-ups of sleeping threads, the processor's work on a batch of
1,024 ids, and cold caches. At Tidewell's peak on the stand-in, none of 85 million grabs was cold.
