# Spark refused a union for the results of its other branch

**Found by** an independent test of [the fix for lost caches](bug-spark-gave-up-sound-outputs.md). Commit 80dc559a finished this job. After an early clean-up, and with no fault, a union could not fill an empty cache.

**Cause.** A cache with no block left may have been read by the stage's finished tasks. The plug-in asked only whether any task had finished.

**Fix.** The reader passes if the lineage of every finished partition is proved to lack the shuffle. It follows narrow dependencies partition by partition, and takes all that lies behind another shuffle. A checkpoint hides its lineage, and so is no proof. Nor does the reader pass while a broadcast or another running result has come of one of the shuffle's caches.

Asking only whether a finished task had read that one cache lost on paper. The other branch may have the earlier run from a second cache, or through a later shuffle.

**Cost.** One walk of the lineage, where the job used to fail.

**Tests.** The case `spark_refuses_a_union_with_an_empty_cache`. `scripts/spark check cleanups` has that union, and three that must be refused.
