# Batches and a reserve, in place of the plain ring

**Status:** adopted, in `7b1476d`. The baseline is commit `f77fd30`.

## The problem

The obvious design is one ring with one page a slot, where every grab and return goes
to the shared head and tail. We had to know how far that goes, and what stops it.

## The options

These are three runs of each, in turn. [The commands](#the-same-load-on-both) are below.

| Option | Commit | p99 at 50,000 pages a second | Pages a second, flat out | Atomics a page, flat out |
|---|---|---|---|---|
| The plain ring: one lane, one page a slot, no reserve | `f77fd30` | 2,621, 2,490, 2,490 us | 39, 40, 40 k | 6.1, 6.1, 6.1 |
| **Batches, lanes and a reserve** | `89995d9` | 0.70, 0.73, 0.77 us | 13.8, 13.4, 12.9 M | 0.051, 0.050, 0.052 |

## The choice

A slot carries up to 1,024 ids, and workers grab from a reserve. However fast the fabric, the plain ring would reach only a fifteenth of Tidewell's peak.
The plain ring remains available as a geometry and a policy, in `workloads/plain.toml`.

## Wrong guesses

We expected the NIC's rate of atomics to stop the plain ring. [The processors ran out first](#where-the-baseline-saturates).

## What was measured

**What the baseline is.** The baseline, `f77fd30`, is not a separate, simpler program. It already
had the general layout, with batches and lanes as geometry, and the ledger and leases. But it had only
the plain policy: no reserve and no linger. We ran it with the plain geometry, one lane and one page a
slot. So the gain below is that of batches, lanes and the reserve together, and part of it could have
been had from the baseline's own code with a larger batch.

All runs are on an isolated 32-core virtual machine (AMD Zen 3), over TCP on loopback, for 5 s after
1 s of warming up. The two commits took turns. No run that finished had a violation.

## The plain ring did not get faster

    keelring bench workloads/plain.toml --seconds 5 --set warm_up_s=1

| | f77fd30 | 2fe2eeb, set to plain |
|---|---|---|
| Pages a second, each way | 98, 87, 111 k | 104, 112, 103 k |
| p99 | 4.7, 5.2, 3.8 ms | 4.1, 3.5, 4.1 ms |
| Atomics a page grabbed, with its return | 5.8, 5.8, 5.9 | 6.0, 6.0, 6.0 |
| Cores | 22, 21, 25 | 24, 25, 24 |

The ranges overlap. What follows comes from the policy and the geometry, not from quicker code.

## The same load on both

Single grabs in runs of 256. `PLAIN` is `true` for the baseline, and `false` for the shipped defaults.

    keelring bench workloads/plain.toml --seconds 5 --set warm_up_s=1 --set load.run=256 \
        --set pool.pages_per_server=65536 --set pool.held_share=0.2 \
        --set pool.plain=$PLAIN --set clients.plain=$PLAIN

At a rate that the baseline can carry (`--set load.flat_out=false --set load.pages_per_s=50000`):

| | f77fd30 | 89995d9 |
|---|---|---|
| Pages a second | 49.2, 49.4, 49.5 k | 49.9, 49.9, 49.9 k |
| p50 | 426, 410, 410 us | 0.08, 0.07, 0.08 us |
| p99 | 2,621, 2,490, 2,490 us | 0.70, 0.73, 0.77 us |
| Misses | 82, 82, 83% | 0.072, 0.072, 0.078% |
| Atomics a page | 5.8, 5.8, 5.8 | 0.044, 0.046, 0.044 |
| Cores | 15.3, 15.2, 14.9 | 0.3, 0.3, 0.3 |

Flat out (`--set clients.count=22 --set clients.threads=1 --set data.token_share=0.0001`):

| | f77fd30 | 89995d9 |
|---|---|---|
| Pages a second, each way | 39, 40, 40 k | 13.8, 13.4, 12.9 M |
| p99 | 983, 1,049, 885 us | 0.27, 0.27, 0.27 us |
| Atomics a page | 6.1, 6.1, 6.1 | 0.051, 0.050, 0.052 |

That is 330 times, but this load suits neither side. The baseline waits on its 22 threads' round trips,
and its best with any load was 215 k (below), which makes it 60 times. The pool is too small for the
defaults, whose reserves reached 5% of it in the open loop and 11% flat out.

**What failed.** We first tried 4,194,304 pages a server, 1% held. All six of the baseline's runs were
stopped after 30 s with no report, probably in the drain, which takes one page a slot. On that pool
2fe2eeb ran flat out at 56.5, 64.8 and 56.7 M pages a second, and missed 0.010, 0.005 and 0.007% of the
open loop.

## Where the baseline saturates

We expected the NIC model's 2 M atomics a second to bind. **It never did: TCP takes the processors
first.** These are single runs of `plain.toml` on f77fd30, with `pool.servers=1`,
`pool.pages_per_server=65536` and `pool.held_share=0.2`.

| Clients x threads | `pool.atomics_per_s` | Pages a second | Atomics a second | Cores |
|---|---|---|---|---|
| 16 x 4 | 2 M | 109 k | 0.52 M | 12 |
| 64 x 4 | 2 M | 156 k | 0.74 M | 20 |
| 256 x 4 | 2 M | 110 k | 0.53 M | 24 |
| 64 x 32 | 2 M | 215 k | 0.88 M | 25 |
| 64 x 4 | 400 k | 83.8 k | **398 k** | 14 |
| 64 x 4 | 200 k | 42.1 k | **200 k** | 9 |
| 64 x 4 | 100 k | 21.0 k | **100 k** | 6 |

With a lower cap, the rate is exactly the cap over 4.75 atomics a page. By that rule, and not by
measurement, a NIC with 2 M allows 0.42 M pages a second, and four of them 1.7 M: a fifteenth of
Tidewell's peak, however fast the fabric. At the peak the shipped defaults spend 0.0085 atomics a page.

## Again, at 5f49a15

The two loads above, in turn, three runs each, on a newer machine. The second round had a busy host.

| | f77fd30 | 5f49a15 |
|---|---|---|
| At 50,000 a second: p99 | 2,490, 5,243, 2,490 us | 0.42, 0.45, 0.42 us |
| Misses | 82, 70, 83% | 0.09, 0.10, 0.10% |
| Flat out: pages a second | 40, 37, 41 k | 22, 32, 32 M |
