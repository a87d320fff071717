# Dask joins of unlike categories raised errors that pandas does not

**Who found it.** That was not recorded.

**How it showed.** A join of ordered categories with an index of other categories raised `TypeError` when its partitions were put together.
A search with random frames found a second error. Any join of unlike categories of integers raised an `AssertionError` of pandas if the frames had a column of times.
Both came with [the fix of the join's schema](bug-dask-index-of-a-join.md). Neither gave a wrong row.

**The causes.** pandas keeps the order of the categories only in partitions whose rows all match, and Dask cannot put ordered and unordered partitions together.
For the second error, the adapter finds the unit and the zone of times by an outer join of sample rows, and pandas 3.1 fails in an outer join of such categories.

**The fix.** Keys whose dtypes differ give categories without an order in every partition. The sample for the times has plain integers in place of such categories.

**The tests.** `test_ordered_categories_join_an_index_of_other_categories` and `test_unlike_categories_of_integers_join_beside_a_column_of_times`, in `test_dask_joins.py`, fail without the fix.

**A third error.** A reviewer found the `TypeError` again with ordered categories that differ only in the width of their integers. pandas calls those dtypes equal. The adapter now compares the dtypes of the categories too, and widens the categories in a join of two plain indexes as well. The test is `test_ordered_categories_of_two_widths_join`.

Outer joins of unlike categories of integers [were fixed later](bug-dask-categories-that-pandas-cannot-join.md).

**The cost.** Such a key has lost its order after the join, as it has in most joins of pandas.
