# Dask repeated finished writes after a server's reboot

**Found by** an independent test of the connectors. An append left 230,000 rows or more for 160,000. A query that only read could make a finished job run again.

**Cause.** A second run of a source may give other rows. To mix no two runs, the plug-in dropped everything after a lost shuffle's barrier. But a task's effects cannot be dropped.

**Fix.** A task tells the scheduler before it uses an output. After a loss no more outputs are given, and the restart waits for the running tasks that have one. Finished tasks stay. Each receipt has a SHA-256 of its blocks. If any output was used, the next run must have the same digests, or its barrier fails with `LostError`. That run keeps its blocks on the workers, since P2P has no digests. Shuffles that share a source count as one here.

Keeping finished results as P2P does would mix two runs. P2P also repeats the barrier's direct dependents, into which Dask fuses writes.

**Cost.** Each input is hashed, and each output asks the scheduler once. This was not timed. A job whose source gives other rows, or another order, now fails after such a loss, where it used to start afresh.

**Not covered.** The lost shuffle's inputs run again, with any effects that they have. A restart for a worker's death still drops what came of the old outputs.

**Tests.** `dask_tests/test_reruns.py`. Two tests of `test_pool.py` demanded the repeat. One now demands the error, and the other has a source that repeats.

**The first fix was not enough.** An independent test of it lost a server while a later query was shuffling the same frame again. Nobody had used that new run, so no digest was promised, and the restart dropped the finished job's results. Now a loss drops nothing after a run that was not used either. Shuffles also count as one if they share sources only through a third. The test is `test_a_loss_in_a_later_querys_run_leaves_a_finished_job_alone`.

A second test found two more ways, both with two jobs on one source. When any worker left, or another shuffle was lost, the second job's pending reads passed for a rerun behind the first job's shuffle. A rerun now outdates only results that it can meet downstream. The test is `test_a_job_that_reads_the_same_source_again_outdates_no_other`.

A third test found that rule wrong in both directions. The two halves of a random split meet only in the program, and were mixed. A later job that took the first one's futures made them one job. So shuffles of one graph now count as one job, and a job ends at its futures.

A fourth test broke that in turn. Halves that were persisted by separate calls were mixed, and a shuffle that was submitted again stayed tied to its first graph. Now all unfinished shuffles also count as one job, since their restart repeats no output, and only a shuffle's last graph counts. The tests are the last ones of `test_reruns.py`.

So many repairs showed that "job" was the wrong notion. [A later fix](bug-dask-reruns-mixed-or-repeated.md) replaced it, and the digests of bytes too.
