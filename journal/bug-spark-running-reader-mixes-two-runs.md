# After an early clean-up, a running reader's result mixes two runs

This bug is open, and commit 80dc559a has it too.

**Found by** an independent test of [a fix for unions](bug-spark-refused-an-unrelated-union.md). A shuffle with random placement was cached, and cleaned up early. A task had fetched its block from another executor and was still running when that executor died with all blocks. The other partition came of a new run, so the result lacked some ids and had others twice.

**Cause.** `keepApart` lets a reader fill a cache that has no block left, unless a task of its stage has finished. A running task may have read a block too.

**What a fix needs.** None has been built. To refuse whenever another task of the stage runs would fail every parallel job that fills an empty cache, with no fault. So the driver must know whether the cache had a block at any time since the oldest running task began. A block can go by a death, an eviction or `unpersist`, and the driver hears of each by another event, which may be late.

**Test.** The case `spark_mixes_two_runs_while_a_reader_runs` is an expected failure.
