# Four deaths of executors with caches aborted a stage

**Found by** an independent test of [the fix for lost caches](bug-spark-gave-up-sound-outputs.md). Commit 80dc559a finished this job. It was wholly deterministic.

**Cause.** Each death gives outputs up, which costs the reading stage one of its four attempts, whatever progress it has made.

**Fix.** At such a death, a stage's count of failed attempts begins anew if it has finished a partition for the first time since the last one. That can happen only as often as it has partitions, so a task that always kills its executor is not tried for ever. Which outputs are given up, and how their repeats are judged, has not changed.

The first version counted the stage's outputs, and another independent test still saw a map stage aborted in 2 of 7 runs. From a stage's third attempt its outputs are files, which go with the executor. The count and their removal came from two queues of listeners, in either order. `StageAttempts` now counts the tasks that have succeeded, which no death takes back.

**Cost.** The driver keeps a bit for each partition of a running job's stages. A stage that fails for another reason as well may be tried more often. Four deaths with no progress between them still abort it.

**Tests.** The cases `spark_aborts_after_four_executors_with_caches` and `spark_aborts_a_map_stage_after_deaths_with_caches`. The second held in nine runs of nine. On the first version, a run by hand killed the executor whenever one task ran, and Spark aborted that stage after four kills.
