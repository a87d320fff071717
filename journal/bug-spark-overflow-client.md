# The overflow shared Hadoop's cached client with the job

**Found by** an independent test with a stand-in for an object store.

| What showed | Cause |
|---|---|
| The job's own write got 403. | The overflow put a client without the job's key into Hadoop's cache, and the job got that client. |
| No output reached the path, for a `ClassNotFoundException`. | The overflow used the plug-in's class loader, which lacks `spark.jars` if the plug-in is on the class path. |
| With the cache turned off, 500 requests left 500 clients open. | It asked for a client each time. |

**Fix.** Each process has one private client, `StoreClient`, and closes it at the end. It has the class loader of the task that first needs it. It has the settings of `sc.hadoopConfiguration`, which an executor asks the driver for. After a failure it reads them again, and makes a new client if they have changed.

**Cost.** One more client for each process, and one message with Hadoop's settings. These include the job's credentials, as those that Spark sends with its tasks do.

**Tests.** The cases `overflow_takes_the_jobs_credentials`, `overflow_misses_the_jobs_library` and `overflow_leaks_clients`. `scripts/spark check s3` was not run on this fix, since `hadoop-aws` was not at hand.
