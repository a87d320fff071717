# Three kinds of Dask join broke with the fix of a join's index

An independent reviewer compared random joins with pandas, before and after [that fix](bug-dask-index-of-a-join.md).

**A key that is a level, beside a column of its name.** The other side kept its key as a column too, as after `set_index("key", drop=False)`. Unmatched rows then had no value in that column, where pandas gives their key.
The level went through the join under another name, so pandas no longer saw that the two belong together. The adapter now fills the column itself, and leaves the index to the side that has the level.
If that column is unrelated to the key, pandas overwrites matched rows too, but only if some row is unmatched. The adapter never does.

**A key with no categories at all,** as after `astype("category")` on an empty table. The join raised if the other side's key was an integer, because the sample rows from which the schema comes had only missing keys.
Such a key is now sampled as the dtype of its categories.

**Categories against a key of another dtype.** Each partition took the dtype of its categories from its own rows, so `compute` could raise. They now get a dtype that holds the keys of both sides.

**The tests** are `test_a_column_that_is_named_like_a_key_level_gets_unmatched_keys`, `test_a_key_may_have_no_categories_at_all` and `test_categories_have_one_dtype_in_all_partitions`.

**What is left.** A join of *ordered* categories with an index or a level of another dtype can still raise, because only some partitions keep the order. Give both keys one dtype first.
`test_ordered_categories_join_an_index_of_other_categories` shows that, and is expected to fail.

**The cost.** The first kind of join carries three more columns.
