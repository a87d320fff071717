# A later test of the client libraries and the connectors

An independent tester tried to get lost data or a wrong answer from the clients and connectors of commit ea04bdd8, beginning with [its three fixes to Dask's joins](../bug-dask-fixes-broke-three-joins.md).
The memory nodes, the warden and the workers were separate processes, over TCP, on four busy cores.

## What it found

All three finds are in the Dask adapter, and none needs a fault.

1. **Threads that shuffle at once can get their objects back as text.** With four threads, 10 of 160 calls turned lists and decimals into strings, so a sum was `'1234'` in place of 10. One thread was always right.
   `exchange._from_reduce_tasks` turns off Dask's setting `dataframe.convert-string` for a moment, but that setting belongs to the whole process. One thread restores it while another still needs it, and the other then leaves it off for good.
2. **Two calls at once on one randomly mixed input lose and repeat rows.** The second call took some shared tasks from the first call's run, and Dask computed the others again. It lost about a fifth of its rows in four of six tries, with no error.
   Dask's own shuffle was just as wrong. With seeded random numbers, or with one call after the other, every row came once.
3. **The new call of `optimize` makes a few joins raise.** Dask fails to plan some sides alone that it can plan together, such as a filter of a `groupby` with `split_out`. Two of 267 random plans raised for that reason, and worked without the call.
   A join of a data frame that the user has optimised with its own source raises too, with or without that call. Dask's own join works in these cases.

In a copy of the adapter, two small changes cured the first find and the new errors of the third: to read with `map_partitions`, which needs no setting, and to ignore an error of `optimize`.

## What held

| Part | What was tried |
|---|---|
| The fixes for missing keys | 1,400 joins of single partitions covered `None`, `NaN` and `NA` in columns and indexes. The only wrong counts were those of pandas itself, in a join of two indexes of objects with unlike missing values. The fix for pyarrow's categories was only read. |
| Dask's keys and plans | Some forty pairs of unusual keys, and the 267 plans, gave no wrong row. |
| Dask's workers | In 23 shuffles of random input, a worker was paused or retired. Each gave the right rows or the documented error. Joins that fell back from a full pool, or were repeated after one, were right too. |
| Spark without faults | Nine kinds of job gave the answers of Spark's own shuffle, with skewed joins, encryption and the old fetch protocol. So did a shuffle of 4,300 map tasks. |
| Spark with faults | 88 queries had the right digest in 200 s of faults, with speculation and a pool of 48 MiB. |
| C | Two clients used parcels and pages for 130 s of restarts, pauses and cut links. Two others ran while servers were added, removed and replaced, and keys were changed. About 600,000 reads of parcels were right. |

Every page came back after the runs of Spark and C with faults.

## Smaller things

- A join of `date32[pyarrow]` with `date64[pyarrow]` raises a `NotImplementedError`, although pandas and Dask can do it.
- A join of an index of objects with a level of another index raises a `ValueError` if a partition of that level has only `NaN`. That was seen on single partitions, without a pool.
- With Python 3.11 and a scheduler in the driver's process, `repartition(partition_size=...)` and some sorts still hang a join for ever. Dask's own join hung in each of those cases.
- With Spark's clean-up of shuffle files turned on, threads that collected one data frame at once got stuck, with the plug-in and without it. One such job was aborted with the plug-in.

## What was not tried

RDMA was not tried. DataFusion's connector, Python's streams and files, and the C queues were only read.
