# Dask's digest of rows killed its workers

**Found by** an independent test of the connectors. With no fault, 180 MB with a categorical column, or 400 MB of arrays, killed workers of 2 GiB.

**Cause.** The digest made a Python object of every label and item of a whole partition at once.

**Fix.** Each label is hashed once, lists are hashed as their flat items, and every column is taken in slices of a MiB. At first a slice was at least one row, and an independent test killed workers with rows of 37 MB.

**Cost.** None.

**Test.** `test_a_digest_takes_little_memory`.
