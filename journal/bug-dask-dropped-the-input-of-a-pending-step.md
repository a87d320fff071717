# A server's loss cancelled a Dask job whose persisted step was still running

**Who found it.** An independent test of the connectors.

**How it showed.** A program scattered a table and wrote `table = table.STEP().persist()` for each step. It submitted a shuffle while the second step still ran. A server then lost its memory, and the job was cancelled. Plain Dask had no such fault to meet.

**The cause.** The plug-in chose what to keep when a shuffle was submitted, and took only scattered values and persisted results. The first step's result had no future any more, and the second's was not yet in memory. So it kept nothing.

**The fix.** The plug-in now decides when Dask is about to drop a result. It keeps one that an open shuffle comes from and that nothing could compute again, whether or not it ever had a future. See [the new design](1401-kept-inputs-get-private-names.md), which also has the cost.

**The tests.** `test_the_input_of_a_pending_step_stays_for_a_restart`, and the case `dask_loses_a_job_whose_persisted_input_was_pending`. Both failed before.
