# Dask's digest failed on a far date

**Found by** an independent test of the connectors.

**Symptom.** With no fault, a shuffle raised `OverflowError` on intervals that end at 9999-12-31, in a zone east of UTC.

**Cause.** The digest turned records and maps into Python's objects, and Python has no year 10000.

**Fix.** A record is hashed by its fields, and a map as a list of records. So every time is hashed as a number. Nothing was timed.

**Test.** `test_a_digest_takes_nested_times_that_python_cannot`.
