# A lost server made Spark lose and repeat rows

**Found by** an independent review, and then stated as a limit. A review of the limits called it a bug. With rows placed at random, a job gave 6,210 different ids in 8,027 rows, for 8,000, on Spark 3.5. Spark 4.3 did the same.

**Cause.** Some reduce tasks had read a map task's first output, and the others read its second. Before 4.1 Spark compares nothing. Its own checksums in later versions did not help when an earlier job had read the first partitions, as `toLocalIterator` does.

**Fix.** Every map task sums a hash of each row with its reduce partition, so order does not count and placement does. That covers SQL, RDDs and files alike, because it wraps the writer's input. The task tells the driver before it has an output. Each reader first makes a claim at the driver, and withdraws it if it fails. A run with another sum fails while there is a claim on its output, and so does its job. A job that has ended with the whole output has no claim, so the next one can start afresh. `Reruns.scala` has the rule.

**What lost.** Failing on every differing sum needs no claims, but then one lost server would end a random shuffle for good although nobody had read it. Trusting Spark's own rollback leaves out older versions, RDDs and earlier jobs.

**Cost.** A hash of each row, and one message to the driver for each map task and each reader. An RDD's object of an unknown class is serialized once more. This was not timed. Some jobs now fail that Spark would have rolled back, and so do some whose rows differ harmlessly, such as sums of floats in another order.

**Later.** The exception for finished jobs [was wrong](bug-spark-broadcast-mixed-two-runs.md), and so was [serializing live objects](bug-spark-digest-ran-the-jobs-serializer.md). [The cache](bug-spark-mixed-cached-rows-with-a-later-run.md) needed a rule too.

**Tests.** `scripts/spark check reruns`. `differential` compares other queries around a lost server with plain Spark.
