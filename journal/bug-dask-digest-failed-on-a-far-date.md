# Dask's digest failed on a far date

**Found by** an independent test of the connectors.

**Symptom.** With no fault, a shuffle raised `OverflowError` on intervals that end at 9999-12-31, in a zone east of UTC.

**Cause.** The digest turned records and maps into Python's objects, and Python has no year 10000.

**Fix.** A time that overflows is hashed as its number. All other values take the same path as before, at the same cost.

**A failed attempt** hashed a record by its fields, and cast a map to a list of records. An independent test of that change showed that Arrow's cast aborts the process on some sliced maps, and that `flatten` raises on nested extension types.

**Test.** `test_a_digest_takes_nested_times_that_python_cannot`, and the next test for the failed attempt.
