# An offset skipped the wrong rows in a full pool

**Found by** reading, in an independent test of the connectors. On Spark 3.5, `orderBy("id").offset(100)` then kept id 0 and skipped 100 later rows, when the second map task's output did not fit in the pool.

**Cause.** That version gathers the sorted rows in one partition, and does not sort them again. Our reader gave all outputs in files before those in the pool.

**Fix.** A reader of a SQL shuffle with one partition takes each stretch of files or parcels in turn. Such a reader fetches ahead only within a stretch. The order of files on several executors is still Spark's own.

**Test.** The last step of `SPARK_VERSION=3.5.10 scripts/spark check reruns`.
