# A Dask outer join with a column of categories raised

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** One side had a column from `astype("category")`, and some output partitions got no row of that side. `compute` raised, because the partitions' categories had different dtypes.

**The cause.** Dask does not know such categories in advance, and puts a placeholder in the schema. A partition without rows used that schema as data.

**The fix.** An input partition with categories gives every output partition a block, even an empty one. So all partitions have the real categories, and the same ones.
If a side has no rows at all, the placeholder is removed.

**The tests** are `test_categories_that_dask_does_not_know_yet_stay_the_real_ones` and `test_a_shuffle_adds_no_category`.

**The cost.** A sparse shuffle of a frame with categories has as many blocks as a dense one.
