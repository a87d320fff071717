# One planner decides for all of a client's servers

**Status:** adopted, in `3c723bb`. A client still has one planner, but its rules were rewritten around one budget (decision [41](41-one-budget-for-the-reserves.md)).

## The problem

Three misses looked unrelated: scarce.toml missed 4 to 22%, wide.toml 41%, and the
[independent check](runs/independent-check.md) saw grabs refused while one server had 50 M free pages. We had put
them down to too few processors, and had never counted what the processors did.

**How we knew.** We had one client in eleven log its round trips by step, each second.

| At dc89040 | Round trips a second | Transacts | Pages taken in each |
|---|---|---|---|
| What a transaction at each tick should cost | 43,000 | 17,000 | 1,500 |
| Tidewell's peak, under the independent check's load | 78,000 | 28,000 | 1,000 |
| scarce | 220,000 | 44,000 | 560 |

Each driver planned alone. It refilled when *its* reserve was a quarter full, though the other three had plenty, and
its bell made them transact too. It counted on full batches, but most are about three quarters full. And when *its* ring ran low it
gave every 20 ms and swept every 32, though the pool was rich. After any outage one ring is low.

## The options

Figures are single runs at full size on one 32-core Zen 5 virtual machine, whose host is sometimes busy.
`docs/performance.md` at `433291b` has the alternating runs.

| Option | Commit | Round trips a second: `tidewell.toml` | `scarce.toml` |
|---|---|---|---|
| Each server's driver plans alone | `dc89040` | 78,000, under the independent check's load | 220,000 |
| **One planner for the client** | `3c723bb` | 46,000 | about 100,000 |

## The choice

**One planner for the client** (3c723bb, then in `refill/`). Workers take any server's
pages, so only the sum of the reserves matters. At each tick the planner deals the missing batches out to the servers.

| Question | Choice | Why not the other |
|---|---|---|
| Which server? | by depth, plus two batches a client | By depth alone, a fleet that looks once a tick would rush to yesterday's deepest ring. (Reasoned, not run.) |
| What if the reserves run low before the tick? | one server tops them up | Moving the tick would cost as many round trips, and would change the timing on which the leases rest. (Reasoned.) |
| How much may a client hold? | three shares of the rings, as they were over the last second | With the depth of the moment, scarce's misses swung 34, 13, 52, 12, 26% from second to second, we think for that reason. |

Tidewell's peak fell to 46,000 round trips a second, and scarce to about 100,000 with
[the crowd's rules](28-a-large-fleet-takes-turns.md). The report now has `round_trips_per_s`.

## Wrong guesses

**A fix that wrecked wide.** A reader found that a waiting worker could be forgotten if another thread took its pages, so
we had the driver look again every millisecond while one waited. But on full cores a woken worker waits seconds for a core,
and 2,560 drivers polling for it kept it so: wide fell to 0.8 to 1.8 M pages a second in six runs, three with violations.
We first blamed the failure detectors, and spaced their wide looks in fleets of over 700, which changed nothing measurable. The driver
now backs off, and wide is back at 14.5 M. We had not rerun wide after that one-line change.

## What else these runs showed

**The benchmark was stalling itself.** In wide, workers ran seconds late while six cores idled. One thread in ten was
in uninterruptible sleep, and nearly all of those were waiting for the lock of the one log file to which every agent
appended, while holding their own recorder's. Each agent now has a socket (21eeba5).

That made wide *worse*: the queue had been shedding load. Round trips rose to 200 ms and 44 violations were counted,
because 2,560 runnable background threads outweigh 16 node threads at any nice value.

| Memory nodes | wide: misses | scarce: misses |
|---|---|---|
| nice -20 | 64%, 59%, both with violations | 26% before the crowd's rules; 0.12, 0.15% with them |
| one thread each, polling instead of sleeping (before the planner) | 87%, one eviction | 31% |
| nice -20 with 100 us time slices, and drivers at -10 | 28%, with violations | 35% |
| on four cores of their own | 56% | 27% |
| **in real time** | 0.19%, 0.30%; and 66% later, when each round trip cost about 40% more | 0.19% before; 0.14, 0.17% with |

A NIC does not wait for a core, so real time is the truer model. But it is not free: at the peak it raised misses from
0.076 to 0.098%, and in the independent check it turned a few dozen slow grabs into thousands. So the benchmark uses it
only from 1,000 clients (`pool.real_time`), and `keelring memnode` never asks for it.

**The p99** is set by cold caches: 0.75% of the calls take over 3.4 us, about as many as are a thread's first after it wakes.
Reading the clock first, so that the misses overlap, gained nothing (2.30, 2.43 us against 2.18, 2.18). Staying on one
server for 512 pages instead of 64, with a smaller buffer on the stack, gave 1.86 against 2.18 and is kept.

**Real time stays the default for wide**, though in turn it moved 8 to 13 M pages a second against
15 without. It had violations in one of four runs since the back-off, and the other setting in three of five runs of
this and earlier code. Neither meets the target.

**Smaller changes, none measured alone.**

- A seat keeps more spare ledger segments, for longer. In scarce, claiming and freeing them was 18,000 round trips a second.
- The reserve's horizon went from 170 to 200 ms, since the planner no longer overshoots by a batch on each server.
- A server that has missed a renewal gets no orders, and a pause does not erase demand. Both are for a client that wakes
  during a cut.
- A driver gathers its workers' last returns before it says `Empty`. Two tests failed without that, once workers rang less.
