# A later test of the fixes to the Dask adapter

An independent tester tried to break the fixes to the Dask adapter that came between cf5878e5 and 2279c50a. The same jobs ran on the unchanged adapters of both commits, with a real pool and Python 3.11, on four busy cores.

## What it found

No find needs a fault. The first four are new, and their tests pass on the adapter of cf5878e5. Each find has a test that is expected to fail, at the end of `test_dask_reruns.py` or `test_dask_joins.py`.

1. **A change in place reaches the other side of a join.** Since [both sides are in one graph](../bug-dask-join-ran-a-shared-source-twice.md), they get the same partition object from a source that they share. A function that doubled a column in place on one side made the other side's sum 140 in place of 80. Dask's own join gave 160, and Dask asks that tasks do not change their inputs.
2. **A join of a sorted data frame with a `repartition` of itself hangs for ever,** through the pool and in the fallback. The `concat` in `reruns.in_one_graph` asks for the sides' divisions. Dask then computes the sort's quantiles while it holds the lock of Python 3.11's `cached_property`, and a scheduler in the same process waits for that lock. A scheduler in its own process works. Dask's own join hangs too. Python 3.12 has no such lock, but was not tried.
3. **`None` in a key of objects becomes `NaN` beside a key of strings.** `aligning._missing_as` is meant for joins of two indexes, but changes columns too. pandas and Dask keep `None`. The right rows still match.
4. **An outer join of unknown categories of `int64[pyarrow]` raises a `TypeError` if a key is missing.** `aligning.decoded` turns those integers into `Int64` in one partition only, and Dask cannot put the partitions together.
5. **An outer join of columns with unlike categories of `int64` raises an `AssertionError`,** even if no key is missing. cf5878e5 and pandas do so too, but Dask's own join works if the categories are unknown. Two relatives raise a `TypeError`: unknown categories of `Int32` beside those of `Int64`, and two indexes of unknown categories of `int64` with a missing key.

In a copy of the adapter, three small changes cured finds 2, 3 and 4: to call `optimize` on each side before the `concat`, to use `_missing_as` only for two indexes, and to leave extension dtypes alone in `decoded`. The whole test suite was not run on that copy.

## The verdicts

| Fix | Verdict |
|---|---|
| Both sides in one graph | It cures its bug, and causes finds 1 and 2. About 240 random joins of two views of one source showed no other fault. |
| [Digests of a fallback's map tasks](../bug-dask-fallback-mixed-two-runs.md) | It held. The first case now raises in place of losing rows. Repeatable jobs survived a killed worker with columns of sets and of lists, in a join, and in a chain of two shuffles. |
| [Rounded ids](../bug-dask-missing-category-rounded-ids.md) | It cures its bug, and causes find 4. Of 318 new random joins of unlike keys, none was wrong, and 68 raised an error. |
| Missing objects beside missing strings | The right rows matched in every case, and it causes find 3. |

## The changed tests

The changes only add cases, stop Dask from giving up a restarted worker, and end a run in which a test hangs for ten minutes. No check became weaker. `test_dask_reruns.py` passed in every run on the busy cores. Where a test needs two random runs to differ, they would have to agree on hundreds of rows.

## What was not tried

No test used a paused worker or a fallback from a full pool.
Objects of a class that the main script defines cannot be pickled for a shuffle, with either commit. Dask's default shuffle fails on them too, so that is not counted as a find.

Three of these bugs [have since been fixed](../bug-dask-fixes-broke-three-joins.md), and so have [the first](../bug-dask-change-in-place.md) and [the last](../bug-dask-categories-that-pandas-cannot-join.md).
