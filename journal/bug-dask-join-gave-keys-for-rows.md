# Some partitions of a Dask join gave task keys for rows

**Found by** an independent test of the connectors. `merge(...).partitions[1:].compute()` gave a series with a task's key in it. Plain Dask raises an error.

**Cause.** Dask 2026.11 gives the chosen partitions' tasks their old numbers, and then asks for the new ones. A key without a task passes for a value. Plain Dask's transfer tasks happen to fail first, and the plug-in's did not.

**Fix.** A join's output task that has such a number raises an error, which says to persist the join first.

**Not covered.** With `partitions[2:4]` no number fits, so Dask drops the whole shuffle before the scheduler sees it. That gives keys with or without the plug-in.

**Test.** `test_a_join_without_its_first_partition_is_refused` in `dask_tests/test_plain_dask.py`.
