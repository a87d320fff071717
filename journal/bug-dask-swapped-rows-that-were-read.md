# After a server's loss, a Dask job swapped rows that the program had read

**Who found it.** An independent test of the connectors.

**How it showed.** A program gathered the futures of an unseeded source, shuffled them, and let them go. A server lost its memory. The job started afresh without an error, and had none of the 4,000 tokens that the program had read.

**The cause.** Old rows counted as having escaped only if a task had taken them, or if a user had a future for them *now*.

**The fix.** A run's result counts as read once a user has had a future for it. The exception is a result that Dask itself loses while the future exists, since Dask then gives that future the next run's rows.

**Another option.** The plug-in could keep every persisted input until its shuffle has finished, and such a job would then finish. But `table = table.shuffle(...).persist()` is the usual way to write a shuffle, and the workers would hold both tables at once in every job, with no fault. We did not build that.

**The cost.** A job now fails with `LostError` if its persisted input has no seed, was released, and must run again, even if the program never read it. It used to start afresh. The scheduler cannot tell, because a client may fetch straight from the workers.

**The test.** `test_a_loss_swaps_no_rows_that_the_program_has_read`, which failed before with an unseeded source.

**A fault of that fix,** which an independent test of it found. A worker's death can take a receipt that has no second copy yet. That input then ran again, and the job failed beside a healthy pool, in 12 of 17 runs. Plain Dask finishes there with the new rows. So a past future now counts only if this shuffle, or one after it, has lost blocks in the pool. The finder's six jobs then finished. `test_a_death_may_replace_the_rows_of_a_released_table_as_dask_does` failed without that.
