# Four deaths of executors with caches aborted a stage

**Found by** an independent test of [the fix for lost caches](bug-spark-gave-up-sound-outputs.md). Commit 80dc559a finished this job. It was wholly deterministic.

**Cause.** Each death gives outputs up, which costs the reading stage one of its four attempts, whatever progress it has made.

**Fix.** At such a death, a stage's count of failed attempts begins anew if it has more partitions done than at any earlier one. That can happen only as often as it has partitions, so a task that always kills its executor is not tried for ever. Which outputs are given up, and how their repeats are judged, has not changed.

**Cost.** A stage that fails for another reason as well may be tried more often. Four deaths with no progress between them still abort it.

**Test.** The case `spark_aborts_after_four_executors_with_caches`. A run by hand killed the executor whenever one task ran, and Spark aborted that stage after four kills.
