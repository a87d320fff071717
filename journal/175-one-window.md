# A client keeps its window full

**Status:** adopted, in `crates/protocol/src/client/policy/`. It supersedes 41, 49, 90 and 91, and amends 43 and 48.

## The problem

On 32 real machines, a41b433 refused grabs while a tenth or more of the pool was free. We ran it again, in turn with the new policy and without privileges:

| Misses at a41b433, % | All | Worst second | Worst client |
|---|---|---|---|
| `bursts` | 0.84 | 2.1 | 7.6 |
| `large` | 1.1 | 1.2 | 14 |
| One server is slow and lossy for 20 s of 40 | 1.3 | 8.5 | 6.0 |

That policy had grown by one rule for each symptom: a variable tick, surges, turns for large gives, owed refills, tickets drawn ahead, and postponed finishes.
Eleven of its rules could be switched off with no test failing.

The three failures have one cause. A client had only one source, the ring, and its reserve was sized for its mean rate. Whenever a refill took longer than the reserve lasted,
grabs were refused, although the same client's outbox often held thousands of pages.

## The options

| Design | Built? | Outcome |
|---|---|---|
| A window for each server, refilled from the client's own returns first | An earlier prototype | It cured the misses, but only 6% of the returns reached the ring. That is now `Policy::reuse`, which is off by default. |
| The old planner with two more rules | An earlier prototype | It cut the misses of the lossy case and of `large`, but added rules for symptoms. We did not measure it again. |
| A window for each server, with the ring first | On paper only | Four small windows run low four times as often as one large window, and each refill costs four round trips. |
| **One window over all prompt servers, with the ring first and returns second** | 74399f5 | Chosen. Only a slow server is a flow of its own. |

A grab that is larger than the reserves is not tested for admission before pages are gathered for it. The pages gather in the reserves, where other threads can still have them, and
[the wait list](176-hungry-clients-take-turns.md) tells the client when others need them. That made a separate rule for admission unnecessary. We compared the two only on paper.

## What we tried on top, and lost

All of these ran on 32 client machines of 4 cores and four servers of 8, through C. Each figure is one run of 6 to 12 s.
The commands are in [the run log](runs/window-on-32-machines.md).

**A short scheduler slice for the background thread** (`SLICE=100` in 74399f5). Without privileges, a thread can still ask the kernel's EEVDF scheduler for a short slice, and is then run sooner.
We expected that to replace `CAP_SYS_NICE`. It made things worse, presumably because the thread then preempts workers in the middle of their grabs.

| Misses, % (worst client) | Without | With |
|---|---|---|
| `bursts` | 0.056 (0.23), 0.057 (0.18) | 0.081 (3.8) |
| `large` | 0.050 (2.9) | 0.30 (18) |

**Tickets drawn ahead and postponed finishes** (`X=pipe=1` in 74399f5). They save two of a transaction's four round trips when transactions follow each other closely. With the short slice on both sides,
`bursts` missed 0.096% with them and 0.081% without. In `overload` the ring carried at most 48 M pages/s with them, and 50 M without. So we removed tickets drawn ahead altogether.

**Visiting the servers in turn** (e7fb699). A busy client refills between its ticks, and then visits all servers again at the tick. In this variant each refill went to the server with the fullest outbox,
and the ticks brought no further visits.

| | Visits at the ticks | Visits in turn |
|---|---|---|
| Round trips a second at the peak | 48,000 | 36,000 |
| Background cores at the peak | 7.9 | 7.6 |
| Refused in `bursts`, % | 0.006 on quiet machines, 0.51 on these | 0.10 |
| Refused in `stages`, % | 0.000 on quiet machines, 0.47 on these | 0.14 |

We dropped this variant for its refusals, when we had only the figures from the quiet machines beside it. **That comparison was unfair.** The host of one of these servers stole up to a third of its processor time, and the
design that we kept later refused more on the same machines. So the variant deserves another trial, in turn.
A quarter fewer round trips saved only 4% of the processor time, so the background's cost is mostly for each page, and not for each round trip. That was against [our estimate](165-what-the-background-thread-pays-for.md).

**Filling the whole window from returns** (`X=bridge=0` in 74399f5). Returns now refill the reserves only up to the low watermark. At 38 M pages/s the ring carried 31 to 37 M with the whole window, and 36 M now. That is within the noise,
and we kept the variant that reuses less.

## Asking a second server

On machines whose hosts were busy, `bursts` refused up to 0.6% of its grabs. A client in a burst has no returns to reuse, and its refill goes to one or two servers. So a client whose refill is late
now asks the fastest other server too (95bf649).

| Refused in `bursts`, %, in turn | Without | With |
|---|---|---|
| No added delay | 0.12, 0.38, 0.090, 0.64 | 0.013, **7.0**, 0.022, 0.074 |
| One server answers 8 to 16 ms later | 6.5 | **10.3** |
| All servers answer 5 to 10 ms later | 9.2 | 7.3 |

We kept it, because it won three of the four plain pairs. The evidence is thin. In the run with 7%, probes of two servers were late too, and we cannot rule out that the extra requests made that worse.

**The last two rows are an open weakness.** A burst begins with the equal share of the window, which lasts about 50 ms at that rate, and the window does not grow with the time of a refill as TCP's does.
The next thing to try is a low watermark of at least the rate times the refill time. [That lost](211-a-timer-starts-the-refill.md).

## What it costs

At the peak the new policy makes 48,000 round trips a second, against 41,000, because it keeps its window fuller. On the real machines the background threads took 7.9 cores, against 7.0.
**The aim of 0.75 of the old cost is missed.** On one machine the two cost [about the same](165-what-the-background-thread-pays-for.md).

## The highest rate

`overload` raises the load step by step. With under 0.1% of misses the fleet got 102 M pages/s, of which the ring carried 45 to 55 M and reuse the rest. a41b433 missed 5.7% at 72 M.
**The aim of 75 M through the ring is missed.** Near 48 M, the process that carries a server's network traffic on these virtual machines used 80% of a core, and so did the node's busiest thread.
We take those to be the limit, but did not prove it. A closed loop on one machine carried 66 M.

## Wrong guesses

- Our first runs showed 2% of misses in `bursts`. The script had started to measure while the fleet was still filling the pool.
- We thought that a reused page could stay in the reserve like any other. The stricter checker showed a page that had been returned 5 s before, and that a hungry client could not get.
  A reused page now goes to the ring 0.8 s after its return.
- A raced all-or-nothing grab used to wait with the pages that it had. A flush could then succeed while a waiting grab sat on a confirmed page. Such a grab now puts its pages back at once, which also removed three fields.
