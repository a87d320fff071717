# A missing label rounded the large ids in a Dask join of two indexes

**Who found it.** [An independent tester](runs/test-of-the-persisted-dask-fixes.md) of the Dask fixes.

**How it showed.** One index had categories of integers above 2^53, and a missing label. An inner, left or right join gave 16 rows or none in place of 6, with no error. pandas is wrong in most of these cases too.

**The cause.** pandas compares such indexes as floats. The adapter [made the categories plain](bug-dask-categories-that-pandas-cannot-join.md) first, but for two indexes only in an outer join.

**The fix.** `aligning.py` does so in every join of two indexes in which a label is missing and an id could be rounded.

**The test.** `test_an_index_of_categories_with_a_missing_label_is_not_rounded`.

**The cost.** Each partition of such a join is searched for a missing label, and then for large ids.
