# Dask joins of unlike keys changed labels, and confused large ids

**How it showed.** An independent tester of the connectors joined two indexes of categories. Integers and times became strings, and 64-bit ids were rounded.
The tester also met three needless errors. Ordered categories of `str` and of `object` lost their order, unknown categories of integers or times were refused beside plain keys, and a `uint64` index beside an `Int64` index raised.

A review of the first fix then compared some thousand joins with rows that were worked out by hand. It found two more wrong answers, which pandas gives too.
Unequal ids above 2^53 matched if one key was `uint64` and the other signed. An outer join of plain integers with categories of integers rounded the ids.

**The cause.** The adapter cast the real categories to a dtype that it had chosen from the schemas. Dask declares unknown categories as text, and the common dtype of `int64` and `uint64` is a float.
pandas also compares or blends such keys as floats.

**The fix.** The common dtype is now `object` wherever another might change a value. `aligning.py` also converts each pair of keys before pandas sees it, in the schemas and in every partition.
A `uint64` key becomes signed, and unknown categories get the dtype of the plain key beside them. A value that does not fit raises a `TypeError`.

**The test.** Six tests in `test_dask_joins.py` cover these, from `test_unknown_categories_of_an_index_keep_their_labels` on. Over 50 of their cases fail without the fixes.

**The cost.** A `uint64` key that is joined with a signed one comes out signed, and is refused if it has a value of 2^63 or more.
Two keys whose categories Dask does not know can still raise a `TypeError` if their real dtypes or orders differ. Give them one dtype first.
