# Spark's digest took other rows for the same

**Found by** a review of [the digest](bug-spark-mixed-two-runs-of-a-map-task.md), with a table of pairs of runs. An independent test of the connectors found the first case too: after a lost server, `distinct()` gave about 7,250 ids of 8,000.

| What passed for the same | Cause | Fix |
|---|---|---|
| Keys that have an array, placed anew | Spark's partitioners were trusted to go by a key's contents. An array's `hashCode` is its address. | The digest asks for each row's partition. |
| A few rows that a job's partitioner places by lot | A copy of the partitioner was asked, and its lots can repeat when the writer's do not. | The partitions are read back from the task's file. |
| `1` and `1L`, `null` and `-0.0`, or two case classes of one short name | The hash had no class in it. | It has. Java's lists count as one class, and so do tuples, since a serializer may exchange them. |
| Texts with halves of surrogate pairs | UTF-8 turns each half into `?`. | The chars are hashed. |
| A case class that extends one of Scala's classes | The inherited fields were not counted. | Only tuples are exempt. |

**A hang.** The same test gave one value 100,000 references to an array of 200,000 doubles. A serializer writes that array once, and the digest boxed each item for each reference. Arrays of numbers are now hashed as memory. After 2^24 items, a row counts as a job's own object does, and its copy is serialized.

**A missing reply.** If any cached RDD could not tell its dependencies, as when its file is missing, the driver never answered an unlike run. Each attempt failed after 120 s. Such an RDD has never run, so it is skipped, and any other failure is sent back.

**The fix's own bug.** For a combine with a job's partitioner, we first summed the inputs, and took only the keys' partitions from the file. An independent test salted a busy key, which reaches every partition in each run, and counted 300,158 rows of 300,000. The combined values now count. So such a repeat is newly refused if its order changes them, as with sums of floats.

**Cost.** One more call of Spark's partitioner for each row, which for a sort of an RDD is a binary search. A task with a job's own partitioner deserializes its output once. Neither was timed.

**Still open.** [The same rows can be refused](bug-spark-digest-ran-the-jobs-serializer.md). A combine's inputs cannot be examined if only a serializer can read them, and its other result may come of other inputs as well as of another order.

PySpark's RDDs are refused for another order too. So the same test saw a word count fail after an executor's death, which plain Spark survives. The JVM sees only pickled batches, so a fix must sum the rows in Python. Admitting such batches unchecked would turn an error into lost rows.

**Tests.** `scripts/spark check digests caches`. The pairs are in `Pairs.java`, and those marked `KNOWN_ISSUE` are expected to be refused, as is PySpark's batch.
