# A test of five patches to the Dask adapter

An independent tester tried to break commit 1e4b6562, which has the fixes for [an earlier test](test-of-the-persisted-dask-fixes.md). The control was commit ea04bdd8. Both ran on the native module and the memory nodes of ea04bdd8, with the scheduler and each worker in a process of its own.

## What was tried

- Twelve kinds of persisted input were shuffled or joined after a worker was killed, and six after an idle worker was retired and 1,000 events had followed.
- Both sides of a join took one list or dictionary, which was small, large or cyclic.
- The result of a fallback on futures was used in nine ways, after its input had been dropped.
- 150 random joins of indexes of categories were compared with the exact answer. They were right on the control too, so they say little about the fix for a missing label.
- `test_dask.py` passed.

## What it found

No job gave a wrong row. These jobs worked on the control, and now failed or were slow:

1. A join whose sides shared a lookup table of a million entries took 61 s in place of 1 s, because every task copied the table. A table that contained itself raised a `RecursionError`.
2. After the idle worker's retirement, four of the six inputs raised, although nothing had been lost. Each had a source that had run again, and either a timestamp or a file that had since changed or gone.
3. After a kill, a join raised if one side was repeatable and had lost a partition, and the other had a timestamp or a deleted file. That other side could not be mixed.
4. After a kill, a repeatable input with dictionaries in its cells was refused, because equal partitions had different pickles.

## What stays as a cost

After a kill, a shuffle of 150 partitions that were persisted behind another shuffle took 12 to 19 s in place of 2 s. Every call computes such an input once more.

A fallback on futures still raises `FutureCancelledError` if the caller keeps only what `to_delayed`, `to_bag` or `to_dask_array` has made of its result. The control does so too.
