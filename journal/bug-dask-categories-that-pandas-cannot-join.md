# Dask joins of unlike categories raised the errors of pandas, and some rounded ids

**Who found it.** [An independent tester](runs/later-test-of-the-dask-fixes.md) found the errors. That tester's random joins, run for longer, showed the rounding.

**How it showed.** An outer join of unlike categories of integers raised an `AssertionError`. A missing key, categories of times, or `uint8` beside `Int32` raised other errors.
Large ids were rounded in an outer join of unknown categories of `int64` and `UInt64`, and in a join of categories with a key of another name.

**The cause.** pandas turns unlike categories into plain values before a join, and goes through floats or fails if a value is missing.

**The fix.** `aligning.py` does that step itself wherever a value may be missing, with nullable integers. If Dask knows neither side's categories, both sides get all of them, and pandas joins the codes.
Unknown categories beside known ones are taken to be of the same kind, as they already were beside plain keys.

**The tests.** `test_an_outer_join_takes_keys_on_which_pandas_fails` and the two tests after it. In 1,400 random joins of unlike keys, errors fell from 313 to none. Results with rounded ids fell from 21 to 7. Those seven have plain integers in a column that gets missing values, which pandas makes floats too.

**The cost.** The key has another dtype than before in about one in 30 of those joins, usually `Int64` in place of objects or floats.
