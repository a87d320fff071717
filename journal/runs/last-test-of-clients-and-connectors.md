# A last test of the client libraries and the connectors

An independent tester tried to get lost data or a wrong answer from the clients and connectors of commit 8cd8b781.
The memory nodes, the warden, Dask's scheduler and each worker were separate processes, over TCP, on four busy cores.
Python's native module and Spark's jar were built from its ancestor e5baf74b, which has the same library.

## What it found

All finds are in the Dask adapter, and each gave wrong rows without an error. The worst come first.

1. **Two results of an exchange were paired by partition, and not by their index.** No fault is needed. `a.assign(cost=b.cost)` summed to 138,082 in place of 499,500.
   Since [the fix for threads](../bug-dask-threads-turned-objects-into-text.md), all results with one number of partitions had the same source, so Dask took them to be aligned. Commit ea04bdd8 was right.
2. **A killed worker lost and repeated rows if a randomly mixed input ended in one partition.** Between 3,132 and 3,401 of 4,000 ids were left, in three of three runs.
   The adapter looked only for work that two map tasks share, and not for work that one map task reaches in two ways. With two partitions, or without the kill, every row came once.
3. **A join computed a persisted side anew if the other side came from the same lazy data frame.** No fault is needed. All 2,000 random values differed from the persisted ones.
   The task took the place of the future that has its key, and then got a new key. Dask's own join and commit ea04bdd8 were right.
4. **A fallback with Dask's shuffle on disk repeated rows after a worker's death.** It gave up to 5,168 rows for 4,000, because a repeated task appends its blocks again.
5. **A join missed the rows whose key is a NaN in Arrow's floats,** beside a missing nullable key. It gave 200 rows where pandas and Dask give 300.
6. **With pandas 2.3 or 3.0, a join on strings that contain a zero byte gave 292 of 1,000 rows.** Dask's own join did so too. The package allows those versions, and at least 15 of its tests of joins fail with pandas 2.3.
7. **A fallback on a random key, read one partition at a time, had 2,727 of 4,000 ids.** Each read computes the input again, as with Dask's own shuffle. The pool was right.

In a copy of the adapter, small changes cured the first six, with one exception. If `from_delayed` is called on some tasks and then on their persisted form, Dask gives the same expression twice, and the third find remains.
With those changes the adapter's tests passed. So did 290 random plans in which a worker was killed or stopped: 194 gave every row once, and 96 raised the documented error.
That check is weak, since only one of 116 such plans was wrong without the changes.

## What held

| Part | What was tried |
|---|---|
| Python | About 15,000 rounds of pages, streams, parcels and groups had the right bytes in 350 s of restarts, pauses, and cut and reset links. |
| C++ | About 41,000 reads after submitted writes were right in 150 s of such faults. |
| Spark | 97 queries had the right digest in 240 s of such faults, in which servers also lost their memory and executors were killed. |
| Dask | 26 later steps on the results of a shuffle and a join gave the rows of Dask's own, wherever that worked. |

Every page came back after the runs of Python, C++ and Spark.

## Smaller things

- `a.x - b.y` on two results is wrong with Dask's own shuffle too, because Dask does not align operators whose divisions are unknown.
- A join of `double[pyarrow]` with `int64[pyarrow]` raises if both have a missing key. That was seen on single partitions, without a pool.

## What was not tried

RDMA and DataFusion were not tried. By reading, a function that changes a persisted input in place is applied twice if a call repeats its map tasks or falls back.
