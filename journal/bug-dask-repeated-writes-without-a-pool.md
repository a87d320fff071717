# Without a pool, a dead worker made Dask repeat finished writes

**Found by** an independent test of the clients. With the wardens away and one worker dead, a job appended 76,000 rows for 60,000. Plain Dask was right.

**Cause.** The restart of a plain P2P shuffle released every result after its barrier, where Dask releases only the shuffle's own tasks.

**Fix.** [The record of runs](bug-dask-reruns-mixed-or-repeated.md) had already cured it, at no further cost. A shuffle without digests restarts exactly as Dask's does.

**Test.** `test_a_death_without_a_pool_repeats_no_finished_write` in `dask_tests/test_reruns.py`.
