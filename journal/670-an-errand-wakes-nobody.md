# 670. An errand wakes nobody

**Status:** stands. It amends [480](480-a-cold-grab-claims-its-own-batch.md).

## The problem

A cold grab on the stand-in took 21 to 28 us, against a target of 12. We suspected the worker's write to the background thread's eventfd.
A trace of `keelring-lab cold-grab` confirmed that: the write took 13.2 us of a median of 23.5.

[`wake.c`](670/wake.c) times the ways to wake a thread that has slept for a millisecond. These are the waker's median and p99 in us, on two virtual machines.

| | A busy EPYC of family 26 | A quiet one of family 25 |
|---|---|---|
| An empty system call | 0.8; 3.5 | 0.6; 1.7 |
| An eventfd | 19.5; 37 | 8.0; 27 |
| A timerfd of 20 us to 1 ms | 10; 22 to 28 | 8; 16 |
| A timerfd of 4 ms, which is beyond the next tick | 4.4; 19 | 1.6; 3.1 |

An interrupt for another core and a change to the local timer both leave the virtual machine. So no prompt wake-up fits the target.

## The options

| Option | Verdict |
|---|---|
| Leave the wake-up to the next grab | Not built. That grab would be cold in turn, so the benchmark would gain and no user would. |
| A timer beyond the next tick | Not built. The rest of the batch would be out of reach for 4 ms, and the call still costs a third of the budget. |
| Let other grabs take the batch's first 64 pages | Not built. One grab in 33 would pay for the wake-up. |
| The worker pushes the batch to the reserve | Unsafe. A worker that stalls in mid-push would later overwrite other pages. |
| **Let other grabs take the whole batch, where it lies** | Chosen. |

The errand stores the batch's ids beside positions that the driver has set aside. A later grab copies some, and claims them by a CAS on the word that confirmed the errand.
The driver's recall changes that word too, and so learns exactly which pages have gone. It adopts the claim when it next runs, at the latest for its renewal.
The grab that takes the batch's middle page wakes it. So a client that uses under 512 pages of a server between renewals makes no system call, and a hungrier one makes one for each batch, as before.

The word's `WATCHED` bit and the second wake-up are gone.

## What it gains and costs

`STAND_IN_PREFAULT=1 scripts/stand-in keelring-lab cold-grab --rdma --run N` times N grabs of one page together. These are medians in us, of two turns on four cores of the busy machine.

| N | 24c1a698 | The first draft |
|---|---|---|
| 1 | 25, 26 | 12, 13 |
| 256 | 126, 108 | 56, 58 |
| 1,024 | 135, 130 | **182, 206** |

A leftover took the slow path, at 160 ns, and looked at every server for another errand first. It no longer does that.

- The driver sets 1,024 positions aside before each sleep, in place of 64. That is only for 30 s after a cold grab on RDMA.
- A restore that undoes only an errand's claim is now noticed at the next renewal, and not within a millisecond. That is the same as for the session's own takes.
  The old check ran once, some 50 us after the claim, so it caught only a restore within that moment.

## In turn with 325c1a76

These are three turns on 32 cores, whose host was not quiet. 325c1a76's benchmark was given four servers too. Times are in us.

| | Median | p99 |
|---|---|---|
| 325c1a76, `cold-grab --rdma --grabs 2000` | 165, 168, 153 | 296, 322, 308 |
| f8412d80 | 10.3, 10.0, 9.3 | **141, 162, 167** |
| The same with `--run 256 --pages 4000000` | 58, 54, 50 | 163, 171, 105 |
| The same with `--run 1024` | 196, 185, 180 | 536, 367, 331 |
| The first draft with `--pages 8000000`, on a quiet host | 7.9, 8.2 | 22, 28 |
| `scripts/c-bench idle`: a C grab after a second of sleep, at f8412d80 | 3.5, 3.4, 3.5 | 5.2, 4.9, 4.9 |

**The median meets its target, and the p99 does not.** In those three runs, a few percent of the grabs waited for the background thread. That happened in 2 of 14 runs on another machine, where most of the rest had a p99 of 19 to 40 us.
We saw it only with servers of full size. We suspect the start: the stand-in holds one lock while it maps a server's 1.3 GB, and no work channel can connect meanwhile. That is not confirmed.

Within an errand, the post takes 4.0 us, the wait 1.6, the checksum and the ids 1.5, and the rest 0.7. The post has most of the tail, with a p99 of 8.9 us, since the stand-in's caller misses the caches for the NIC.
**A run of 1,024 single grabs is probably still slower than at 24c1a698,** since its wake-up comes later and its pages take the slow path.

## Tests

`grabs/errand-leftovers` has a sleeping grab, a renewal, a restore, a freeze, a reset, a close and a crash, each before the adoption. Loom and [Spin](../testing/models/errands.pml) check that a leftover goes to a worker or to the driver, and never to both.
`grabs/errand-offers` now wakes the background thread itself, and demands what it did before.

The RDMA work channel had never met a fault. [Five tests](../crates/node/tests/device/stand_in/work_channels.rs) now lose its packets, replace its session, freeze its client, stop its node and reset both devices.
[A workload](../testing/stand-in/errands.toml) kills and pauses clients and servers while packets are lost. In its first run, 29,696 errands were adopted and 90 cancelled, with no violation. None of these found a bug.

That workload at first lost one verb in 5,000 throughout, and then failed in continuous integration with three returns of 1.4 to 1.9 s. The checker reports such short delays only in the drain, where the ring is empty and no errand is offered.
A loss cuts a queue pair off for 537 ms, and the checker was not told. The longest return in a dry pool took 0.16 to 0.45 s without loss, 0.56 to 0.87 s with loss and no errands, and 0.95 to 1.11 s with both. The format failed by chance too.
So [a script](../testing/stand-in/errands.py) now loses packets only while the other faults strike.
