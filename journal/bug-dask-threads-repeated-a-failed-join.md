# A Dask worker waited one timeout for each of its threads

**Found by** an independent test of the clients. The warden died after a shuffle had begun. With 8 threads and a timeout of 15 s, the job stood still for 122 s.

**Cause.** A worker joins the shuffle's group under a lock. Each thread that waited for the lock repeated the join that had just timed out.

**Fix.** A worker tries once for each run of a shuffle, and remembers a failure. That costs nothing, since one failure already turns the worker to its disk for the rest of the run.

**Test.** `test_a_workers_threads_do_not_repeat_a_failed_join` in `dask_tests/test_pool.py`.
