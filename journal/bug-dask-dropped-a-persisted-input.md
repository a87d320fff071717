# A server's loss cancelled a Dask job whose input had been scattered and persisted

**Who found it.** An independent test of the connectors.

**How it showed.** A program scattered a table, changed it, persisted it, and then wrote `table = table.shuffle(...).persist()`. A server lost its memory before the outputs were read. The job ended with `FuturesCancelledError`, and its input was gone. Plain Dask had no such fault to meet.

**The cause.** The plug-in keeps scattered inputs for a restart, and its search for them stopped at any result for which the user had a future. The assignment then dropped that future, and nothing could compute the result again.

**The fix.** The plug-in also keeps each persisted input that has a scattered or a forgotten ancestor, until its shuffle has finished.

**The cost.** Such inputs take the workers' memory for that long. A new graph costs one more walk over the ancestors of its persisted inputs.

**The tests.** `test_a_persisted_result_of_scattered_inputs_stays_for_a_restart`, and the case `dask_loses_a_job_whose_persisted_input_was_scattered`.

**Two faults of that fix,** which an independent test of it found. A kept result passed for a new task of the same name, which gave old rows with no fault; [kept inputs now give way](bug-dask-worker-ignored-a-new-scatter.md). And a table that reached memory only after its shuffle had been submitted was not kept, while its scattered rows were let go. So the plug-in now looks again for what to keep before it lets anything go. `test_an_input_that_is_persisted_late_stays_for_a_restart` failed without that.
