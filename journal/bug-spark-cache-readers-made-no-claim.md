# Spark kept outputs that had got a lost shuffle's rows from the cache

**Found by** an independent test of the connectors. Rows were shuffled by a random key and cached, and one job used them in two stages. After one executor's death, about 1,000 of 8,000 keys were missing, and as many were counted twice.

**Cause.** Only a task that read the shuffle itself made a claim. [The guard for cached rows](bug-spark-mixed-cached-rows-with-a-later-run.md) asked whether the cache had blocks now, and took "no" for proof that nothing had come of them. So the first stage was rolled back, and the second was not.

**Fix.** `CacheReaders` counts every task of a stage with a cached input as a reader of the shuffles behind that cache. A repeat with other rows waits for those that run, gives up the shuffles that they wrote, and is refused if one has made a result.
This holds however the blocks have gone. [The fix for lost blocks](bug-spark-outputs-outlived-their-cache.md) covers only an executor's end.

**Rejected.** Counting every cached row as a result is shorter. It would fail this job, which Spark alone finishes.

**Cost.** The driver hears of the start and the end of each task once more. A stage's event names only the RDDs that its shuffles were written from, so a second shuffle of the same RDD counts as read too. That can refuse a repeat needlessly.

**Test.** `scripts/spark check cache_readers`. The old jar gave 7,108 of 8,000 ids, in 8,036 rows.
