# A leaving Dask worker failed the readers of its overflow

**Who found it.** One run of the full checks, in `test_a_death_with_overflow_repeats_no_other_workers_write`.

**How it showed.** A job failed with `P2PConsistencyError: Scheduler is unaware of this worker`, where its shuffle should have restarted.

**The cause.** A reader fetched overflowed rows from a worker that the scheduler had just given up. That worker still answered, with Dask's own error. The reader reports only a pool's errors and broken connections as a loss, so this one ended the job.

**The fix.** Such an answer now counts as a broken connection, for overflowed rows and for relayed reads alike. It costs nothing.

**The test.** `test_a_worker_that_has_left_the_run_fails_no_reader_of_its_overflow` gives that answer once. It fails without the fix.
