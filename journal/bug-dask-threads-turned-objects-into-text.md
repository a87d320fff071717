# Dask calls in several threads turned objects into text

**Who found it.** An independent tester of the clients.

**How it showed.** Four threads called `shuffle` at once. Some got their lists and decimals back as strings, and Dask's setting `dataframe.convert-string` sometimes stayed off.

**The cause.** The adapter switched that setting off while it made the reduce tasks, but the setting is one for the whole process.

**The fix.** `from_map`, which obeys the setting, now only gives each partition its number. `map_partitions` reads the rows, and Dask fuses the two.

**The test.** `test_a_call_changes_no_setting_of_dask_that_other_threads_would_see` fails without the fix.

**The cost.** Each reduce task makes a series of one number.
