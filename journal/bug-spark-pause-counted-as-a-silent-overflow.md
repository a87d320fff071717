# An executor's own pause counted as a silent overflow path

**Found by** an independent test of [the overflow's deadlines](bug-spark-silent-overflow.md), which had brought it in. An executor was paused for 17 s during a read of a sound store. The outputs there were given up, and a job with random rows failed.

**Cause.** The deadline was by the clock, which runs on while the process stands still.

**Fix.** `StoreClient.use` waits in steps of 100 ms, and adds up the steps. A pause of any length counts as one. That holds for reads, writes and deletions.

**Cost.** A thread that waits for the store wakes ten times a second. On a busy machine a silent store is given up a little later.

**Test.** The case `paused_executor_gives_the_overflow_up`.
