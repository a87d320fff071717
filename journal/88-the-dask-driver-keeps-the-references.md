# Dask's driver keeps the references to a shuffle's parcels

**Status:** replaced by [a plug-in under Dask's own shuffle](320-a-plug-in-under-dasks-shuffle.md).

## The problem

A parcel outlives its writer, but Dask does not know that. When a worker dies, Dask computes every result that the worker
held again, even a result that is only a 32-byte reference. Dask's peer-to-peer shuffle does worse, and starts the whole
shuffle again. Dask also has no public way to add a shuffle method: the four names are tested for in a private class.

So the approach had to be proved before anything else was built. That was done with files in `/dev/shm` standing in for
parcels. With one of four workers killed, 1 of 40 input files was read again, against 26 with the peer-to-peer shuffle.

## Where the references live

| Option | Result |
|---|---|
| As ordinary task results | Built, by deleting one `future.release()` from the final code. All three finished outputs of the killed worker were computed again, and `scripts/dask` fails. |
| Copied to a second worker by Dask's memory manager | Not built. The manager runs every two seconds, and two deaths still lose the result. |
| In the pool, where a repeated map task finds its parcel by key | Not built. Dask computes a task's inputs before it runs the task, so the expensive part is repeated anyway. |
| A subclass of Dask's private shuffle expression, with a scheduler plugin | Not built. It would keep the call lazy and would serve `sort_values` too, but it would depend on names that change between releases. |
| **In the driver, which collects each result and has Dask forget the task** | Chosen. Spark tracks its map outputs in the same way. |

The price is that `merge` runs its map stage at once, so Dask cannot push a later projection in front of it.

## How a block is encoded

Arrow's format would be cheaper for small blocks, but it changes or refuses columns of Python objects, so blocks are
pickled. A profile put a third of the tasks' time in `pickle.dump` and `pickle.loads`, and we guessed that their copies were the cost.

| CPU seconds of the map and reduce tasks, 16 files of `lineitem` at scale 1.25, four runs in turn on a busy machine | 64 outputs | 256 outputs |
|---|---|---|
| **A plain pickle** (chosen) | 3.02, 2.68, 3.10, 3.39 | 4.89, 4.32, 5.10, 5.24 |
| Column buffers out of band (37dbfb6, removed in 87e637c) | 2.86, 2.76, 2.81, 3.07 | 4.40, 5.35, 5.39, 6.38 |

The guess was wrong. The time moved to the next step that touches fresh memory, so the simpler code stayed.

## Which partition a key goes to

A join loses rows without any error if two equal keys get different hashes. pandas hashes the bits of a number and the text
of an object, so `1` and `1.0`, `0.0` and `-0.0`, or one instant in two units can differ. The adapter brings each kind of key to one
form first, and refuses the objects for which it cannot. `from_map` would also have turned columns of objects into strings, so that is switched off.

## Times

These are seconds at scale 5, with the methods run in turn. The first two cases ran on a quiet machine, as three calls of
`scripts/dask bench --repeats 1 --cases plain kill`. The last case ran on a machine with a load of 30 to 50 on 32 cores, as
`scripts/dask bench --files 128 --workers 3 --memory 896MiB --cases small`, so its figures are only hints.

| Case | Commit | Pool | Peer-to-peer | Disk |
|---|---|---|---|---|
| Plain | 2384431 | 10.42, 7.10, 7.65 | 12.37, 7.59, 8.15 | 12.64, 11.85, 12.29 |
| A worker is killed | 2384431 | 8.82, 8.09, 8.85 | 12.15, 11.38, 11.47 | 3.3, 32.8 and 2.8 million rows too many |
| Data larger than the workers | 87e637c | 20.45, 24.92, 24.02 | 22.92, 24.86, 23.88 | 37.80, 39.06, 27.06 |
| The same, with four reads at once | the commit before this entry | 26.67, 27.76, 15.85 | 37.06, 24.10, 26.74 | 79.51, 36.62, 48.58 |

The aim was to be ahead in every case. **That was missed with small workers**, where the pool only draws level with the
peer-to-peer shuffle. In the plain case the pool won each pair of runs, by 6 to 16%, but the ranges overlap.

With small blocks, a reduce task mostly waits, because each read of a parcel is several round trips in a row. `read_parcels_into`
now runs four reads at once. That cut the time for each 150 kB block from 261-503 us to 120-191 us, but the whole job's
gain was lost in the noise. A batched read in the library, which posts all the verbs of one step together, would need no threads.

The one file that the pool's runs read again belongs to the task that had just finished on the victim. Its parcel was sealed,
but the driver did not have the reference yet. `scripts/dask` lets the driver collect that result before it kills the worker, and then demands that no file is read again.

## On several machines

The same job also ran on four virtual machines with two workers each. The pool's five servers had machines of their own, about 2 ms away.
Every run gave the same totals.

| | Through the pool | Dask's peer-to-peer shuffle |
|---|---|---|
| 8 workers, median of three runs | 6.6 s (6.5 to 7.0) | **5.5 s** (5.3 to 6.4) |
| Both workers of one machine are killed after reading 12 files, one run | 8.6 s | 9.7 s |
| Files that were read again in that run | 2 | 65 |

Without a failure the pool is slower here. Every row crosses the network twice, to the pool and back, while Dask sends a row at most once.
To repeat this, put the data and the pool file at the same paths on every machine, and give `integrations/python/tpch/job.py` the flag `--scheduler`.

## What failed

**A full pool leaked pages for ten minutes.** Each map task joined the group with the exchange's keep time, and joining
creates a group that does not exist. When one task failed, the driver closed the group, and a task that was still running
created it again. `scripts/dask` found 427 sealed pages left. Workers now ask for no keep time at all, so such a group expires after one
lease. The longest keep time counts, so the driver's group is not affected. `test_a_map_task_that_outlasts_its_exchange_leaks_nothing` covers this.

**The first run with small workers never ended.** With four workers of 512 MiB, the peer-to-peer shuffle made no progress for
minutes, and every worker sat above the 80% at which Dask pauses it. That limit leaves little beside the interpreter's
own memory, so the table uses a larger one. Each run now has a time limit.
