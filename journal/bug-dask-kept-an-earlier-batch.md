# A Dask job got the rows of an earlier batch

**Found by** an independent test of the clients. With no fault, a loop that scattered each batch under the same names got an earlier batch's rows in 6 of 30 passes, and in half of them in the first report.

**Cause.** The plug-in keeps scattered inputs for a restart, and let them go only on a timer, up to 500 ms after their shuffle. Dask takes a scatter of a key that still exists for another copy of the old value.

**Fix.** The inputs go as soon as no output waits for their shuffle. That alone would leave the bug for a scatter during the shuffle, so a scatter also drops the old copies of a value that only the plug-in keeps. The cost: if that shuffle then restarts and gets other rows, it fails with `LostError`. The plug-in now wraps the scheduler's `update_data`.

**Test.** `dask_tests/test_scatter.py`.
