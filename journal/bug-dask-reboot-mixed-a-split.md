# A reboot mixed two runs of a random split in Dask

**Found by** an independent test of the clients. A job split its rows at random and shuffled one half. After one server's reboot, 20,000 of 80,000 ids were missing and as many came twice.

**Cause.** A restart compared digests only if an output of the shuffle had been used. It overlooked the half that no shuffle took.

**Fix.** [The record of runs](bug-dask-reruns-mixed-or-repeated.md) had already cured it: every restart compares digests. The cost is that this job, whose source is unseeded, fails with `LostError`. Two copies avoid that.

**Test.** The cases `is kept` and `was fetched` of `test_a_loss_starts_a_split_afresh_only_if_no_half_is_out` in `dask_tests/test_reruns.py`.
