# A busy client visits its servers in rotation

**Status:** replaced by [441](441-a-client-trades-at-its-tick.md). The aim was missed: 0.82 of a41b433's cost, and not 0.75. It amends [165](165-what-the-background-thread-pays-for.md) and [175](175-one-window.md).

## The problem

At the peak, the background threads cost 1.04 of a41b433's. We traced one client's system calls with `strace`, and counted a fleet's round trips by their labels.

- **Most servers were visited twice in each period of renewal.** A client ran a transaction with all four servers at its tick. It also refilled twice between ticks, mostly from two servers.
- **In that trace, about half of the thread's wake-ups from idleness did nothing.** Tokio's timer wheel wakes a thread twice for each sleep of over 64 ms. The refiller's timer was moved only closer, so it also fired 50 ms after every refill.
- **Every third transaction was followed by a claim of a few ledger segments.**

A thread that has slept runs all its code from cold caches, so the profile has no peak. Only fewer wake-ups and fewer round trips help.

## The options

Each server needs one visit in each period, for the renewal and for the returns. At four round trips and a scan, that is 29,000 round trips a second for the fleet.

| Option | Round trips a second | Outcome |
|---|---|---|
| Before | 48,500 (model) | |
| Visits in turn, with renewals and scans at the tick (e7fb699) | 36,000 (real machines) | The starting point. |
| **The same, and the visit carries the scan and puts the next renewal off** (2cf4d78) | 29,800 (model), 30,500 (measured) | Chosen. The scan leaves in the same system call as the draw. |
| Visits at the tick, and each refill from one server | About 40,000 | On paper. |
| Leave a visit's finish to the next visit | About 23,000 | On paper. A return would reach the ring after 880 ms, which leaves promise 4 no slack. |
| Let the node poll after a reply, so that the client need not wake it | | On paper. It moves the cost to the node, and gains nothing on a real network. |

A client without returns does not rotate, so a burst is refilled as before. Nor does a client beside a slow server: the first version did, and the reserves reached 4.1% of the pool in the model's case `slow`.
The second version rotated whenever the slow server was suspect. Over three seeds that case then missed 0.05 to 0.17%, against 0.03 to 0.04% now.
The first version missed least, 0.002 to 0.018%, so it deserves another trial if the slow server's reserve is ever counted in the window.

Four smaller changes came with it. We measured them only together.

- The protocol's sleeps share one timerfd, and the timer for a session's silence runs only while a reply is awaited (f5e2202).
- A commit copies its ids three times less (102dec7).
- A seat claims segments for two records at a time (cbf1833).
- A node on eight cores has four threads, and not two (5518b46). On such machines its busiest thread had been 80% busy. One machine of 32 cores cannot show this change.

## The result

    keelring-lab bench workloads/tidewell.toml --via c --seconds 10 --set warm_up_s=5 --set drain=false

The builds ran in turn on a quiet machine of 32 cores. The new build had the changes up to a572b17, and the refill policy from before d9add5e.

| | a41b433 | New | Ratio of the medians |
|---|---|---|---|
| Background cores | 5.64, 5.45, 5.80 | 4.36, 4.63, 5.06 | **0.82** |
| The nodes' cores | 2.52, 2.32, 2.49 | 2.07, 2.13, 2.41 | 0.86 |
| Round trips a second | 40,200 | 30,500 | 0.76 |
| Misses, % | 0.055, 0.052, 0.055 | 0.059, 0.059, 0.068 | |
| Reserves, % | 2.9 | 2.4 | |

All returns went through the ring. An earlier set of 6 s, without cbf1833, gave 4.75, 4.50 and 4.66 cores against 5.69, 5.60 and 5.41, which is 0.83.

We also gave 48 clients the rate that each would have at 75 M pages a second, on a busy machine, twice. They made 4,300 round trips a second in place of f122ccd's 6,200, and the nodes used 0.36 and 0.38 cores in place of 0.41 and 0.45.
That does not show what real machines carry. A page still costs 16 bytes into its server.

## What is left

| Share of the background threads' samples | % |
|---|---|
| The set of ids | 16 |
| Waking the node, and being woken | 14 |
| `malloc` and `free` | 6 |
| Copies in the client | 5 |
| Draining the return set | 4 |

The rest is a flat tail of TCP, Tokio and the protocol. Two attempts at these rows did not pay.

- Loading all dirty chunks of the return set before draining them (a572b17) left that row at 3.8% of a profile, against 3.3% of another before. f6fb4b6 removed it.
- In a loop over 100 sets of ids, on a busy machine, reading took 13.7 and 11.0 ns a page. With a byte for each id it took 16.4 and 13.3, and with a mask for the compaction 12.8 and 15.1. Neither was committed.

## Wrong guesses

Decision 175 concluded that the cost is mostly for each page, because a quarter fewer round trips saved only 4%. That variant had kept every wake-up at the tick, and had added others.
