# A change in place crossed a Dask join inside a tuple, list or dictionary

**Who found it.** [An independent tester](runs/test-of-the-persisted-dask-fixes.md) of the Dask fixes.

**How it showed.** A task that both sides share returned its data frame inside a tuple. One side changed a column in place, and the other side got the changed values.

**The cause.** [The earlier fix](bug-dask-change-in-place.md) copied only bare data frames and series.

**The fix.** `isolating.py` also copies plain tuples, lists and dictionaries, and the data frames in them. Any other object, such as an array, an instance of the user's own class or a container that contains itself, is shared as in Dask's own join.

**The test.** `test_a_change_in_place_does_not_reach_the_other_side_through_a_container`.

**What the fix broke.** [Another independent tester](runs/test-of-the-five-dask-patches.md) found that every task copied a shared lookup table, and that a table that contained itself raised a `RecursionError`. A result that several tasks of a side take is now copied once for that side, by a task of its own. The test is `test_a_table_of_both_sides_is_copied_once_for_each`.

**The cost.** A worker may hold such a result once for each side, besides the original.

## The tasks of one side share a container

A tester asked whether it is a bug that several tasks of *one* side get the same copy of a container, so that their changes in place add up. They add up in the same way when Dask computes that side alone, with no join and no adapter.
So the side has those values, and the adapter leaves them as they are. A copy for each task is what made a join take 61 s.
