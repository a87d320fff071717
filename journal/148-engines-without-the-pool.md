# DataFusion and Dask carry on without the pool

**Status:** adopted.

## The problem

Tidewell's pool has 1.6 GiB for each node, so it will be full every day. A full pool failed a DataFusion query and a Dask job alike.

## DataFusion

These options were compared on paper only.

| Option | Why it lost or won |
|---|---|
| Choose the pool or the disk when a file is created | Nobody knows then how large the file will be. We do this only when no server answers. |
| Copy the whole file to disk when an append fails | Each large file would fill the pool, and then be written a second time. |
| **The file continues on disk** | Chosen. A failed append has appended nothing, so the cut is exact. |

A stream keeps up to 1.5 MiB in local memory, and a small file first meets the pool when it is finished. Thousands of such files would have stayed in memory that
DataFusion does not count. `Stream::drain_local` therefore moves those bytes to the disk too. A reader that was served some of them skips as many in the file on disk.

## Dask

The first version (`6abae0b`) handed the whole call to `DataFrame.merge` or `DataFrame.shuffle`. It passed its tests, and was wrong in two ways.

- Dask's hash parts some keys that pandas matches. We joined 300 times in seconds with the same times in nanoseconds, and Dask's merge gave 49 rows of 300.
  A job's answer would have depended on how full the pool was.
- Of two frames that were shuffled on one key, one might go through the pool and the other through Dask. Equal keys would then be in different partitions.

Now our own code always places the rows. Without the pool, the pickled blocks travel through `set_index` with fixed divisions, which is Dask's own shuffle.
The tests of awkward data run both ways. The price is that Dask cannot broadcast a small side, or move a filter in front of such a join.

The second version (`88c2a25`) shuffled each side on its own, and `scripts/dask` then failed in the `assign` after the join. Dask doubts that two columns of a
frame belong together if that frame has two sources, and aligns them by their index. Both sides now travel in one shuffle.

The whole stage starts again after the first refusal, and its parcels are freed. To keep the stored blocks and send only the rest through Dask would save work. But the job would then
hold a full pool and depend on both paths. This was compared on paper only.

## Why `merge` is not lazy

A filter after the join is fast in Dask because the optimiser moves the filter in front of the shuffle. The optimiser does that only for an expression that
overrides `_simplify_up`, as `Merge` in `dask_expr._merge` does. In Dask 2026.11 both names are private, and `shuffle_method` takes only a fixed list of names.
A lazy graph of `map_partitions` is possible, but the optimiser moves nothing through it. Such a graph would also leave the map tasks' results on the workers, where a death loses them.
So `merge` still computes its inputs at once, and the README says so.

## Restarts

`scripts/dask` kills each memory node in turn for 0.3 s, with 0.3 s between the outages, for as long as a job runs. At a41b433 the job fails with `UnreachableError`.
Now the job came through 72 restarts with the right rows, and read no input twice.
