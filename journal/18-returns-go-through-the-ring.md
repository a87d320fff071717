# Every return goes through the ring, unless the user asks for reuse

**Status:** adopted, except for [clients that the ring cannot keep up with](48-a-nearly-full-pool-on-a-full-machine.md). The figures are from the cache of `4dfc82a`.

## The problem

A client that grabs and returns at the same time gives pages to the ring and takes others
in the same round trip. It could just move them from its outbox to its reserve.

## The options

Both ways are shipped: `Policy::reuse`, or `clients.reuse` in a workload. With it on, returns refill the
reserve first, and only the surplus is given. It stands down while the ring is low or a worker flushes.

Three runs of each in turn, at 4dfc82a, on a shared machine (load average 50 to 290 on 32 cores).
`$TENTH` is as in [FAA or CAS](16-draw-tickets-by-faa.md); add `--set clients.reuse=true` for the other side.

    keelring bench workloads/tidewell.toml $TENTH --set clients.threads=8
    keelring bench workloads/scarce.toml $TENTH
    keelring bench workloads/bursts.toml $TENTH --set clients.threads=8     # for 8 seconds

| Workload | Reuse | Returns through the ring | Atomics a page | Background cores | Server cores | Misses, % |
|---|---|---|---|---|---|---|
| tidewell | off | all | 0.0091 | 0.74 to 0.82 | 0.43 to 0.52 | 0.053, 0.051, 0.047 |
| | on | 23% | 0.0034 | 0.55 to 0.59 | 0.37 to 0.40 | 0.051, 0.042, 0.060 |
| scarce | off | all | 0.0125 to 0.0137 | 1.22 to 1.53 | 0.88 to 1.03 | 0.11, 0.12, 0.11 |
| | on | 25% | 0.0046 to 0.0049 | 0.86 to 0.95 | 0.50 to 0.53 | 0.14, 0.09, 0.11 |
| bursts | off | all | 0.0088 to 0.0090 | 0.74 to 0.75 | 0.42 to 0.45 | 2.5, 0.47, 0.06 |
| | on | 98% | 0.0087 to 0.0088 | 0.81 to 0.86 | 0.49 | 2.6, 0.59, 5.5 |

Under steady load, reuse saves three fifths of the atomics and a quarter to a third of the background
threads' CPU. The CPU falls less than the traffic does, since a client still wakes to renew its leases.
It does nothing for latency: a worker pops the reserve either way. In bursts a client grabs and returns at
different times, so there is nothing to reuse, and it cost a tenth more CPU. The misses there are refusals that
vary forty-fold within one side, so these runs cannot say whether reuse adds to them.

## The choice

Reuse is off by default.
What it saves is not scarce. Tidewell's peak needs about 60,000 atomics a
second of a server that has 2 million. What it costs is a simple promise: a returned page is no longer
sure to reach the ring, where any client can have it, and a confirmed return may leave it in our own
reserve (see the [limits](../docs/promises.md)). Turn it on for clients that churn pages steadily, and whose
CPU or network matters more than that. Every figure outside this file is measured with it off.

## Wrong guesses

None was recorded.
