# The performance of the first client

This was the performance guide before the cache was rewritten. Its workers ran at nice 19. The figures for the stand-in were added later.

**The fabric is emulated**: each server is a process on TCP that models a NIC, with at least 3 us a round
trip and 2 M atomics a second. Nothing here was measured on RDMA hardware.

The load is open-loop on an aged pool, with leases, ledgers and the ownership check on and the shipped
defaults. Every call is timed. A **miss** is a grab that was refused, took over 12 us for each 64 pages, or
was dropped because its thread ran a second late. Waking a thread costs far more than a grab, so threads grab
in runs of 256 pages, and when thousands share one machine they run at nice 19.
[the lab's reference](../../testing/lab/README.md) has the details.

## Tidewell's peak

640 processes of 48 threads on 4 x 67,108,864 pages, 82% held: `keelring-lab bench workloads/tidewell.toml`.

| Where | Commit, length | M pages/s each way | p99, us | Misses | Atomics a page |
|---|---|---|---|---|---|
| **Target** | | 25 | under 2 | under 0.1% | at most 0.02 |
| One 32-core Zen 5 | 5b96397, 60 s | 25.5 | 1.54 | 0.072% | 0.0069 |
| Another 32-core machine | 5b96397, 4 x 10 s | 25.5 | 1.54, 1.54, 1.60, 1.54 | 0.061 to 0.065% | 0.0069 |
| 4 servers and 24 client machines, 1.2 ms apart ([journal](many-machines.md)) | 5f49a15, 3 x 30 s | 25.5 | 0.9, 1.0, 1.1 | 0.020, 0.023, 0.024% | 0.0067 |

In the 60 s run, 44 grabs in 639 million found the reserves empty, the worst client missed 0.09% and the worst second
0.08%. So the misses are calls that the kernel interrupted. The p99 is set by cold caches after a thread wakes, and
has little margin: on the first machine the same commit also gave 1.8 us, and **2.2 us** while its host was busy.
Earlier commits missed up to 15% at such times.

![The distribution of grab times](plots/latency.svg)

## The other workloads

`keelring-lab bench workloads/NAME.toml --seconds N`, at 5f49a15, one small change before 5b96397. One run each, and none had a violation.

| Workload | Target | One 32-core Zen 5 | 4 servers and 24 client machines |
|---|---|---|---|
| skew | misses under 1% | 16 s: 0.072% | |
| bursts | misses under 1% | 16 s: 0.071% | |
| tidewell-faults | under 1% in every second | 54 s: 0.075%; the worst second 0.08% | with other faults: 0.03 and 0.15% in the worst second |
| scarce | misses under 1% | 30 s: 0.15% | 30 s: 0.14% |
| flat-out | 100 M/s | 5 s: **90 M/s**, and **99** with 22 clients | tidewell at six times the peak, 16 s: 153 M/s, 0.075% |
| wide | misses under 1% | 60 s: **2.4%** | 30 s: 0.074% |

**Wide is missed on one machine.** 2,560 clients make 150,000 round trips a second, which with the load fills 30 of 32 cores.
The start falls behind: that run missed 43% of its first second, and 0.15% from its eighth on. Three runs of 20 s
missed 10, 12 and 3.4%, in turn with 43, 28 and 16% before [the last changes](../31-fewer-larger-transactions.md).

**Flat out** on the full pool, the limit is the load's own threads, which time every call and enter every page in the ownership table.
On slower machines 3 ms apart, scarce missed 2.3 and 3.3% at 9b2015c.

**Under faults**, the 64 kills, the 64 pauses and the cut do not show. The dead clients' pages were in the ring
0.37 s after their leases expired, and the last was grabbed again 4.9 s after, having queued behind the other
free pages. The workload holds 68% of the pool, so that three servers have enough. It first held 75%, and then
the last three seconds of the cut missed up to 12.8%.

![Misses in each second, with the faults marked](plots/faults.svg)

A worker that loses 0.4 s reports a stall, and the checker does not check its client's deadlines meanwhile.
There were none in the run at peak, 491 under faults, 2,162 in scarce and 40,091 in wide.

## Against Redis

Redis gets packed batches, a log of each holder's pages, and our own reserve and refill policy in front:
add `--set pool.redis=true`. On Zen 3 at 89995d9, alternately, three runs of 15 s each at Tidewell's peak:

| | Keelring | Redis |
|---|---|---|
| M pages/s | 25.5 | 25.5 |
| p99, us | 1.73, 2.05, 1.85 | 1.41, 1.34, 1.34 |
| Misses | 0.087, 0.091, 0.092% | 0.135, 0.085, 0.086% |
| Cores in clients' background threads | 8.6 | 4.0 |
| Cores in the servers | 3.2, all of it emulating NICs | 2.3 |
| Pages lost when 64 clients are killed (5d469c4) | none | none |

One run each on Zen 5, ours of 60 s at 5b96397 and Redis's of 15 s at 5f49a15: p99 1.54 us against Redis's 1.22, misses
0.072% against 0.047%, and 4.4 background cores against 3.0. Our run of 60 s at 5f49a15 had 2.18 us and 6.4 cores.

**Over TCP, Redis wins**: half the CPU, a lower p99, and more throughput flat out with many clients. It needs one
round trip for a trade, and we need two to four. Keelring is for servers that cannot run Redis: on real NICs its
servers' share is zero. [The journal](../20-compare-with-the-best-redis.md) has every run.

![Throughput against clients](plots/throughput.svg)

That plot is single runs of `flat-out.toml` for 2 s on 4 x 8,388,608 pages, on Zen 5 at 5b96397. With 24 clients, Redis
moves 118 M pages a second and we move 71 M. These short runs vary widely: f406ce9 once moved 122 to 137 M with 20 clients, and we have not
found out whether the code or the machine explains that. With 16 clients, in turn, ea5d395 moved 62 to 76 M and 5b96397 64 to 67.

## Against the plain ring

The baseline (f77fd30) has one lane, one page a slot and no reserve. It moves about 100,000 pages a second at 5.8
atomics each. In turn with 5f49a15, three runs each on a small pool: at 50,000 a second its p99 is 2,490 to 5,243 us, against
0.42 to 0.45 us; and flat out it moves 37,000 to 41,000, against 22 to 32 million.
[The journal](../12-batches-and-a-reserve.md) has the alternating runs, and where it meets the NIC's cap.

Drawing tickets ahead and finishing late (e565f03, against its parent, three runs each at a fifth of the peak)
cut the background threads from 1.55 to 1.21 cores, and the nodes from 1.10 to 0.66.

## A grab that finds the reserve empty

| | p50 | p99 | max |
|---|---|---|---|
| On the **stand-in** for a NIC, with a round trip of 3 us: `keelring-lab cold-grab --rdma` ([how](../../docs/rdma.md#on-the-stand-in)) | 78 us | 173 us | 314 us |
| Real, over TCP ([journal](footprint.md)) | 248 us | 624 us | 1.3 ms |

So the reserve meets the target of 12 us, and a cold grab does not. Across real machines, at dbcd3db, the reserve hid a round trip of 30 ms
(0.37% misses), but not one of 40 ms (3.1%).

## Recovery

Seconds from a lease's expiry until the pages are in the ring, on the full pool with one warden, on a shared
machine ([journal](../26-a-warden-thread-for-each-server.md)):

| Killed | Seconds |
|---|---|
| A client with a quarter of the pool | 1.3 to 1.8; 3.0 with no warden |
| One with half | 2.4 to 2.5; once 7.0, on overloaded cores |
| One with 99% | 3.5 to 4.5; once 6.5 |
| 64 with 99% between them | 3.0 to 6.2 |

At 5b96397 on an idle machine, the first took 1.1 s and the third 4.6 s. With free cores, the 5 s hold up to about 70 M pages a server. That is extrapolated; on busy cores, count on a
quarter of this pool.

## Footprint

[The journal](footprint.md) has the commands.

| | Target | Measured |
|---|---|---|
| Metadata | 0.5% of a server | 0.487% |
| A client's memory | 16 MiB and 16 bytes a page | 3.5 MiB empty; 73 MiB with 4.2 M pages; 794 MiB with 67 M. Through C a handle has 20 bytes in place of 8, and [its record](../../docs/c.md#cost) adds up to 3. |
| An idle client | one thread, 1% of a core | one thread, 0.3 to 0.6% |
| Reserves | 2% of the pool | 1.4% at peak, 1.7% in skew, 2.0% in bursts. They follow the rate: **7.5%** at six times the peak, and earlier a 1 GiB pool flat out had **35%**. |
| Formatting the full pool | seconds | 2.2 s; up to 6.3 s on a busy machine |
| Misses with bulk page traffic on, and off | no worse | 0.052 to 0.054%, and 0.041 to 0.059% |
| 15 minutes at a twentieth of the peak | no growth | Ledgers level. The largest client went from 15.7 to 16.7 MiB, and p99 from 2.0 to 2.3 us; we do not know why. |

The figures for C, for bulk traffic and for 15 minutes, and the table of recoveries, are from earlier commits.
The plots come from `keelring-lab bench --json` and `keelring-lab plot throughput|latency|misses`.
