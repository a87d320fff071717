# Spark released an executor that had a shuffle's only files

**Found by** an independent test of the operator's chores. With `cachedExecutorIdleTimeout`, both executors were released, and 4 map tasks ran 8 times.

**Cause.** The plug-in kept such an executor by telling Spark's monitor of an invented cached block. That setting bounds how long a block keeps an executor.

**Fix.** It tells the monitor of an invented running task, which no setting bounds. The task ends when the shuffle is dropped.

**Cost.** The driver keeps the names of each shuffle's executors with files. Those executors stay, as the guide promises.

**Tests.** The case `spark_releases_an_executor_with_files`, and `scripts/spark check fallback`.
