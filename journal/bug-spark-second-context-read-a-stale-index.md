# A JVM's second Spark context read a file with the first one's index

**Found by** an independent test of the overflow. In local mode, a `GROUP BY` over 1,500 keys gave 1,612 rows after `spark.stop()` and a new session.

**Cause.** The cache of indexes belongs to the JVM, and knew a file by its shuffle, its task and its length. Spark counts shuffles and tasks from 0 in each context.

**Fix.** The key also has a random id of the context. The only other table that outlives a context has the shuffles' dependencies, and is now emptied at the context's end.

**Cost.** One more reference in each key.

**Test.** `scripts/spark check contexts`, which gave 1,612 rows on the old jar.
