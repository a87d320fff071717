# A Dask shuffle lost and repeated rows beside another job on the same random input

**Who found it.** An independent tester of the clients.

**How it showed.** Two threads shuffled one lazy data frame that was mixed at random. The one that started later lost a fifth of its rows and repeated as many. No fault was needed, and Dask's own shuffle does this too.

**The cause.** Dask knows a task by its key. The later call took the results that the earlier one still held, and got the others from a second run of the source.

**The fix.** If map tasks share work, `isolating.renamed` gives every task of their graph a new key, and every peer-to-peer shuffle in it a new id. Persisted data keeps its keys.

**The test.** `test_a_stage_takes_no_result_that_another_job_holds` fails without the fix, behind both kinds of shuffle.

**The cost.** Calls that run together no longer share that work. The adapter uses two private names of Dask.
