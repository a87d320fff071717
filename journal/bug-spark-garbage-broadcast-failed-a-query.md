# A finished query's broadcast fails a later one

This bug is open. A fix was built, gave wrong rows, and was undone.

**Found by** an independent test of [the fix for lost caches](bug-spark-gave-up-sound-outputs.md). Commit 80dc559a finished this job. A query had once broadcast a cached table with random rows. After an executor's death, an unrelated query on that table was refused.

**Cause.** The broadcast counts as a result with the earlier rows until the table is unpersisted.

**The attempt.** The broadcast counted only until it was proved to be garbage. Its id lies between those at the job's start and at the query's success, and the driver keeps a broadcast's pieces until it is garbage. If only such a broadcast stood against a repeat, the driver forced a collection, and the task waited 5 s for Spark's cleaner. The code is in [spark-narrower-refusals.patch](spark-narrower-refusals.patch).

**Why it was undone.** A second independent test saved a join with the broadcast as Parquet, and later joined those files with the table. After an executor's death that gave 0 of 4,000 rows, in both of two runs, where the job had been refused before. The proof was about the broadcast, and not about what had been made from it. We had known that of a checkpoint, and had wrongly accepted it because other results of earlier jobs are not compared either. Nothing tells the driver where a query's rows have gone, so we see no proof that would do.

Asking whether the repeated shuffle belongs to another query lost on paper. A cached plan, an RDD or a second action on one DataFrame carries a broadcast into later queries.

**Tests.** The case `spark_finished_broadcast_fails_a_later_query` is an expected failure. The guard `spark_joins_a_saved_result_of_a_garbage_broadcast` fails with the attempt. `scripts/spark check lost_caches` demands the refusal for a finished query's broadcast that lives.
