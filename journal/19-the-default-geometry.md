# Batches of 1,024 ids, eight lanes, and a long linger

**Status:** the batch size and the number of lanes stand. The linger is now 460 ms ([decision 31](31-fewer-larger-transactions.md)), and reserves are now sized
by one budget (decision [41](41-one-budget-for-the-reserves.md)).

## The problem

The defaults for the batch, the lanes, the linger and the reserve had not been compared with other values. We had to know whether a nearby value does better. The limits were
0.02 atomics a page, 0.1% of grabs missed, and 2% of the pool in reserves.

## The options

One setting at a time, round the defaults, at a tenth of Tidewell and commit 4dfc82a. All settings ran in
turn, three times over, with seeds 1 to 3. The machine was shared (load average 105 to 290 on 32 cores).
`$TENTH` is as in [FAA or CAS](16-draw-tickets-by-faa.md).

    keelring bench workloads/tidewell.toml $TENTH --set clients.threads=8 --set SETTING

Every run kept up with the load, and none had a violation. Each has 5.3 M calls. Cells span the three runs.

| Setting | Atomics a page | Background cores | Server cores | Cold grabs | Misses, % | Reserves, % of the pool |
|---|---|---|---|---|---|---|
| **defaults**: 1024, 8, 400, 170 | 0.0091 | 0.74-0.82 | 0.43-0.52 | 0 | 0.047-0.053 | 1.3-1.4 |
| `pool.batch=64` | 0.070 | 0.94-1.00 | 0.60-0.65 | 0-1 | 0.046-0.063 | 1.3 |
| `pool.batch=256` | 0.021 | 0.81-0.89 | 0.50-0.54 | 0 | 0.055-0.067 | 1.2-1.3 |
| `pool.batch=4096` | 0.0043 | 0.59-0.68 | 0.36-0.38 | 0 | 0.041-0.047 | 2.0 |
| `pool.lanes=1` | 0.0090 | 0.78-0.81 | 0.44-0.46 | 0 | 0.052-0.054 | 1.3-1.4 |
| `pool.lanes=32` | 0.0091 | 0.77-0.84 | 0.42-0.46 | 0 | 0.051-0.058 | 1.3-1.4 |
| `clients.linger_ms=0` | 0.046-0.063 | 3.5-5.0 | 2.2-3.2 | 226-737 | 0.035-0.061 | 1.2 |
| `clients.linger_ms=20` | 0.033 | 2.4-2.8 | 1.2-1.4 | 1-21 | 0.039-0.042 | 1.3 |
| `clients.linger_ms=100` | 0.0098 | 0.76-0.87 | 0.43-0.59 | 0 | 0.051-0.064 | 1.3-1.4 |
| `clients.reserve_ms=0` | 0.012 | 1.6-1.8 | 0.78-0.91 | 16,594-18,682 | 0.35-0.37 | 0.1-0.2 |
| `clients.reserve_ms=40` | 0.0105 | 0.95-0.98 | 0.56-0.57 | 2-4 | 0.066-0.078 | 0.9 |
| `clients.reserve_ms=500` | 0.0075 | 0.55-0.62 | 0.30-0.32 | 0 | 0.019-0.040 | 6.4-6.7 |

## The choice

No default is changed. With 99.8% of the pool held, batches of 256 and 4,096 and a single lane all missed
10 to 26%, and the defaults 7 to 25%: no geometry that we tried makes up for having 20 ms of free pages.

- **Batch.** 1,024 is the only size tried that is clear of both limits: 256 is over 0.02 atomics a page, and
  4,096 brings the reserves to their 2%.
- **Lanes** make no difference here, and could not. The emulated NIC caps a whole server's atomics, not a
  word's, and the load uses under 1% of that cap. They are there for real NICs, which queue atomics on one
  word, and we have not measured that gain. They cost nothing that we could see.
- **Linger** is the costly one to get wrong. At 20 ms, returns no longer ride along with renewals, and the CPU
  triples. 100 ms is almost as cheap as 400, for those who want returns in the ring sooner.
- **Reserve** buys fewer misses and less CPU with idle memory. With none, misses are over the 0.1% allowed;
  with 500 ms, reserves are three times what is allowed. The misses that remain at 170 ms are not cold grabs.

## Wrong guesses

None was recorded.
