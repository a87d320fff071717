# Spark mixed cached rows with those of a later run

**Suspected by** an independent test of [the digests of map tasks](bug-spark-mixed-two-runs-of-a-map-task.md). Its script could not show the bug, because it met [a hang](bug-spark-hung-on-partly-cached-rows.md) first. With that cured, a job on 8,000 ids gave 6,185 of them, in 7,924 rows.

**Cause.** A run with other rows was admitted once no reader had a claim. But a cached partition outlives its task's claim, if that task fails afterwards or its job ends, and the cache's readers make none.

**Fix.** Such a run is refused while the cache has a partition that was made from the shuffle. The driver asks Spark at that moment, so no second record can go stale.

**Cost.** After a lost server, a job fails on a cached shuffle whose rows are placed at random, even if that job would not have used the cache. Like runs are admitted before this question, and cost nothing.

**Test.** `scripts/spark check caches`.
