# Refill at each renewal, to save wake-ups

**Status:** adopted, in `7d6585f` and `e565f03`. Both ideas stand. The period was then a fixed 150 ms, and now follows the volume (decision [41](41-one-budget-for-the-reserves.md)).

## The problem

At 0.01 atomics a page, Tidewell's peak uses 3% of a server's atomic rate.
But background threads and nodes took 3 of 4.3 cores. In `perf`, the top
entry was the kernel waking another core, and the allocator's own arithmetic was a sixth of the
background threads' time. An emulated round trip costs about 30 us of CPU when both ends are warm, and
100 us when both were asleep.

## The options

"Quarter size" is a workload with a quarter of its clients, pool and rate, for 5 to 8 s on an 8-core
virtual machine (AMD Zen 5). Single runs; the same code varied by about 20% from one run to another.

| Option | Background + nodes, cores: tidewell | wide | Kept |
|---|---|---|---|
| Refill each server's reserve when it is a quarter down; give each full batch (7b1476d) | 2.0 + 1.05 | collapsed | no |
| **Transact at each renewal**, for all servers in one wake-up (7d6585f) | 1.2 + 0.8 | 3.0 + 1.55 | yes |
| **Two round trips a transaction**: draw with the commit before, finish with the claim after (e565f03) | 1.16 + 0.65 | 2.7 + 1.2 | yes |
| Note the ledger's toggles in 32 groups before sorting them into 1,024 buckets (02e2b95) | 1.24 + 0.69 | 2.7 + 1.25 | no; removed in 00d68a4 |

## The choice

**Transacting at each renewal** is the change that avoids the problem. A client must wake every 150 ms anyway,
and a commit is a renewal. So the reserve is sized to last one period, and the renewal's round trip does
the refill. It costs a larger reserve: 1.4% of the pool against 1.2%.

**What is left.** A wake-up for each client and period is the floor of this design, and 2,560 clients pay it
four times as often as 640. On real NICs the nodes' share vanishes and a round trip needs no system call.

## Wrong guesses

**Two round trips** gained less than we expected. It halves the round trips, but the first
one after a sleep pays for cold caches, and the later ones are cheap. It is used only while the ring is
deep enough that no head will reach a waiting ticket or owner tag. It also put a segment claim on the path of
7% of cold grabs, which the simulator found and which is fixed. In three alternating runs at a fifth of the peak, `e565f03` cut the background threads from 1.55 to 1.21 cores, and the nodes from 1.10 to 0.66.

**Grouping the toggles** did cut the time in the id set by a third. It gave that back in `malloc`, and the
largest client grew from 15 to 17 MiB. Its branch-free cancelling of pairs stayed.

## Smaller changes

**Two small things that profiles showed.** Emptying a worker's mailbox through `ArcSwap` walked every
thread's debts, 48 times for each page transfer: 3.6% of the machine. And the reserve's 2 MiB were faulted
in during the first 26 s of a wide run; they now are at connect.

**Tried last, on the full-size machine, and not kept.** For wide, which still misses 41%: workers at nice 8
instead of 19 (50%), and `SCHED_BATCH` for everything, to batch wake-ups (48%). For the p99: 256 pages from
each server in turn instead of 64, with a smaller buffer on the stack (2.30 us against 2.43, within the noise).
