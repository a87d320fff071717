# The background thread outranks the workers

**Status:** adopted, in `crates/keelring/src/runtime/priority.rs`.

## The problem

Under more load than the machine can serve, throughput fell to a quarter of its best. We first suspected the policy, because a profile showed
half of the machine idle. That profile had missed the overload. `vmstat` showed no idle time, and a throwaway log showed transactions that took a second in place of a millisecond.

A fair scheduler divides a core by weight. At nice -5, beside 48 runnable workers, the background thread gets 6% of its
process's time. It needs about a quarter. The workers are then refused, fall behind their schedule, and so stay runnable.

## Options

Each row is one run of `overload` at [a quarter of full size](41-one-budget-for-the-reserves.md#options). The rate climbs to eight times the peak in
the sixth to eighth seconds. The nice value was set by a throwaway variable in 91bc5a1.

| Nice value | Time slice | M pages/s, at best before the overload | In the overload | Refused, % |
|---|---|---|---|---|
| 0 | 0.5 ms | 17 | 3.0, 2.5, 2.7 | 62 |
| -5, as before | default | 13 | 5.7, 4.5, 4.0 | 56 |
| -5 | 0.5 ms | 13 | 4.4, 4.1, 4.5 | 50 |
| -12 | 0.5 ms | 15 | 13, 18, 19 | 11 |
| -20 | 0.5 ms | 13 | 13, 17, 17 | 1.3 |
| **-20** | **default** | 17 | 19, 21, 20 | 0.56 |

## The choice

The thread takes the highest priority that the process may have, within the fair scheduler. Its work follows from the workers'
calls, so it cannot run away. A process without `CAP_SYS_NICE` or `RLIMIT_NICE` gets the first row: it stays correct and recovers within a second,
but serves less during the overload.

A waiting worker still depends on that one thread getting a core. Letting a worker run a transaction itself would remove that
dependence. It would also let a stalled worker hold the seat's one lease word, so we did not build it.

## Wrong guesses

- A short time slice needs no privilege from Linux 6.12 on, and lets a thread preempt others when it wakes. We hoped that it would
  replace the priority. It changes when the thread runs, but not its share. It also interrupted more grabs: `wide` missed 0.14% against 0.087%. It was removed in 370702f.
- [An earlier attempt](28-a-large-fleet-takes-turns.md) at nice -15 starved the whole machine. The cause then was a dry ring whose cost grew with the shortage, not the priority.
