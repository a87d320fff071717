# Closes that waited held up a new Dask shuffle

**Found by** reading, in an independent test of the connectors. A test then showed it: with 32 closes waiting, a new shuffle did not begin until they had ended.

**Cause.** Closes and joins shared the event loop's default threads, and a close can wait a whole timeout for silent wardens. On a worker, closes shared them with reads of overflow.

**Fix.** Closes have threads of their own. They cost at most 64 threads in a process, made as they are needed.

**Test.** `test_closes_that_wait_hold_up_no_shuffle` in `dask_tests/test_pool.py`.
