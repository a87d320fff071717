# A second loss repeated the writes of a Dask shuffle that had left the pool

**Found by** an independent test of the clients. Two shuffles shared a source. The first had left the pool after one reboot. When the second lost its blocks, the first one's finished appends ran again.

**Cause.** The first shuffle went on as plain P2P, which has no digests. So the source's next run outdated it, and its restart released all that followed it.

**Fix.** [The record of runs](bug-dask-reruns-mixed-or-repeated.md) had already cured it, at no further cost. A shuffle keeps its digests outside the pool, and equal digests outdate nothing.

**Test.** `test_a_second_loss_repeats_no_write_of_a_shuffle_that_left_the_pool` in `dask_tests/test_reruns.py`.
