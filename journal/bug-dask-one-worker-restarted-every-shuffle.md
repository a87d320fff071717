# One Dask worker with an old key made every shuffle run twice

**Who found it.** An independent test of the operator's chores.

**How it showed.** One worker had missed a change of key. It kept its own blocks, as it should. But its first read reported the shuffle as lost, so all inputs ran again, in every job. A job with an unseeded source could fail.

**The cause.** One worker's failure to read passed for a loss in the pool.

**The fix.** Unless the pool itself says that a parcel is gone or damaged, the worker asks the others to read the bytes for it, and stays with the first that can. It reports a loss only if none can. It begins no further attempt after one timeout.

**Another option.** The scheduler could remember such a worker, and keep later shuffles out of the pool. The first shuffle would still restart, one worker would take the pool from all, and something would have to decide when it has recovered. We did not build that.

**The cost.** That worker's blocks cross the network a third time. A server that nobody can reach counts as lost after two timeouts instead of one, which is 30 s by default. Nothing changes without a fault.

**The test.** `test_another_worker_reads_for_one_that_is_cut_off`, which failed before. In the finder's case, each of 12 inputs now runs once in each of five jobs.
