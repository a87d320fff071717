# A finished query's broadcast failed a later one

**Found by** an independent test of [the fix for lost caches](bug-spark-gave-up-sound-outputs.md). Commit 80dc559a finished this job. A query had once broadcast a cached table with random rows. After an executor's death, an unrelated query on that table was refused.

**Cause.** The broadcast counted as a result with the earlier rows until the table was unpersisted.

**Fix.** It counts until it is proved to be garbage. Spark does not say which broadcast a job's result becomes, but its id lies between those at the job's start and at the query's success. The driver keeps a broadcast's pieces until it is garbage. So once all of these ids have lost their pieces, no task can get the earlier rows.
A plan, a cache or a shuffle that was made with the broadcast refers to it, and so keeps it counting. The broadcast of a failed query, or of no query, counts for good as before.

If only such a broadcast stands against a repeat, the driver forces a collection, and the task waits 5 s for Spark's cleaner.

Asking whether the repeated shuffle belongs to another query lost on paper. A cached plan, an RDD or a second action on one DataFrame carries a broadcast into later queries.

**Cost.** Such a refusal comes 5 s later, after a collection. A query is still refused while the program refers to the earlier DataFrame. A checkpoint that was made with the broadcast does not keep it, and is like any other result of an earlier job, which the plug-in does not compare.

**Tests.** The case `spark_finished_broadcast_fails_a_later_query`. `scripts/spark check lost_caches` demands the refusal for broadcasts that live.
At first it passed on a jar that took every broadcast for garbage, since its broadcasts came of no finished query. It now has one that does, and that jar gives 0 of 8,000 rows.
