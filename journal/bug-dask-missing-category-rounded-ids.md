# One missing key rounded the large ids of a Dask join

**How it showed.** An independent tester of the Dask fixes joined ids above 2^53 with categories of such ids, of which one was missing. All ids came out rounded. A `uint64[pyarrow]` key beside a signed one also raised an `OverflowError`.

**The cause.** Two places turned categories into plain values, and both got floats from pandas for a missing value. The [earlier fix](bug-dask-join-changed-its-keys.md) also compared keys with 2^63, which pyarrow cannot take as a signed number.

**The fix.** Both places now use `aligning.decoded`, which makes integers nullable if one is missing. The comparison is with 2^63 - 1.

**The test.** Eleven cases of `test_a_missing_category_rounds_no_large_id` fail without the fix, and so do the twelve pyarrow cases of the test before it.

**The cost.** Such a key comes out with a nullable dtype, such as `Int64`, where pandas gives `float64`.

**Two relatives.** The tester's random joins then showed two more wrong answers, both older than these fixes.
pandas rounds the ids in an outer join of two indexes of unlike categories with a missing key, so those are now decoded too. It may also fail to match `None` in an index of objects with a missing string, so the objects now get the string's missing value.
`test_a_missing_key_rounds_no_id_in_two_indexes_of_unlike_categories` and `test_a_missing_string_matches_a_missing_object` fail without these changes.
