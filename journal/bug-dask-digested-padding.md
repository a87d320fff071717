# Padding made equal arrays count as other rows in Dask

**Found by** an independent test of the clients. It saw that arrays of `longdouble` and of aligned records had other digests in each run. A test then showed that a lost server fails such a rechunk with `LostError`, although its values are the same.

**Cause.** An input's digest covered its pickled bytes. Those include padding, which holds whatever was in memory before.

**Fix.** Records are digested field by field, and a long double of x86 by its ten bytes of value. That costs such arrays one more copy and one more pass of SHA-256. Other dtypes are as before.

**Test.** `test_padding_does_not_count_when_an_array_comes_again` in `dask_tests/test_digests.py`.
