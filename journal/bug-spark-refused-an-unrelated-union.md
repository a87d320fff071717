# Spark refuses a union for the results of its other branch

This bug is open. A fix was built, gave wrong rows, and was undone.

**Found by** an independent test of [the fix for lost caches](bug-spark-gave-up-sound-outputs.md). Commit 80dc559a finished this job. After an early clean-up, and with no fault, a union cannot fill an empty cache.

**Cause.** A cache with no block left may have been read by the stage's finished tasks. The plug-in asks only whether any task has finished.

**The attempt.** The reader passed if the lineage of every finished partition was proved to lack the shuffle. The code is in [spark-narrower-refusals.patch](spark-narrower-refusals.patch).
Asking only whether a finished task had read that one cache lost on paper. The other branch may have the earlier run from a second cache, or through a later shuffle.

**Why it was undone.** A second independent test kept a task running that had read the cache, and killed the cache's executor. The union lacked about 1,000 of 4,000 ids and had others twice, where it had been refused before. The proof had left running tasks out. So does [the rule that it narrowed](bug-spark-running-reader-mixes-two-runs.md), which only the other branch's results make refuse this job.

**Tests.** The case `spark_refuses_a_union_with_an_empty_cache` is an expected failure. The guard `spark_union_mixes_two_runs_while_a_reader_runs` fails with the attempt. `scripts/spark check cleanups` has three more unions that must be refused.
