# A plain P2P shuffle kept an input's first rows

**Who found it.** Seed 231 of [the random jobs](dask-random-jobs.md).

**How it showed.** A job split an unseeded table, and shuffled each half. One shuffle ran as plain P2P, because the pool had been absent for a moment. The other lost its blocks. The job finished with a quarter of its rows missing and as many twice, with no error. The bug is the plug-in's: on plain Dask with no fault, the same job was right in 6 of 6 runs.

**The cause.** To start a job afresh, the plug-in drops all that came of the source's old run, and Dask computes it again. That suits the pool, where a receipt names the rows that count. But P2P keeps the first rows that an input sends, and ignores later ones. The plug-in restarted a P2P shuffle only if its barrier had finished. An unfinished one kept the old half, while the other shuffle got the new one.

**The fix** has three parts. Reading the first for its consequences led to the other two, and each had a wrong answer of its own.

1. An unfinished P2P shuffle restarts when one of its inputs is dropped, or is sent back while it runs because its own input is gone.
2. What is dropped runs again with no digest to check it. So a fresh start now also takes back its other inputs, and all inputs of a P2P shuffle that restarts. If rows of those are already out, the job fails with `LostError`.
3. The second rule of `reruns.py` dropped results as soon as a shuffle without digests had to run again, even if a later barrier would check that rerun. If the check then passed, the dropped results had come back with new rows, beside old ones that were out. That rule now applies only to a rerun that reaches a future unchecked.

**The cost.** Without a fault, one look at a task's waiters when its result is released. We did not time it. After a fault, a job with an unseeded source can fail where it might have started afresh, since nothing is dropped before the check. Seed 231 gave `LostError` in 23 of 24 runs, and the right rows in one. A job whose rerun passes its check repeats fewer tasks.

**The tests.** `dask_tests/test_unpooled.py` has a test for each part. All gave wrong rows before the fix. The second also does so if only the P2P shuffle's other inputs are left out of part 2.

**A wrong guess.** We first blamed the seed's second query. A trace of the scheduler showed that it shares no key with the job. With that trace the seed failed in 2 of 12 runs, and in both the second rule had dropped inputs of an unfinished P2P shuffle.
