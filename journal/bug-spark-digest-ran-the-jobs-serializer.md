# Spark's digest ran the job's serializer once too often

**Found by** an independent test of the connectors. [The digests of map tasks](bug-spark-mixed-two-runs-of-a-map-task.md) had caused three failures, with no fault:

- A `writeObject` that drains a buffer shipped 0 of 100,000 bytes, and the job succeeded.
- Four values of 140 MB ran the JVM out of memory.
- An `aggregateByKey` whose values refer to one table of 8 MB did 2% of its rows in 45 s.

**Cause.** The digest serialized each live object before Spark did, and before any combine. [An earlier fix](bug-spark-digest-overflowed-the-stack.md) had only caught one more exception there.

**Fix.** No live object is serialized. If the rows have an object of an unknown class, the task reads its finished file back, and sums those copies through a streaming hash. A review found that a copy may not be serializable. Such a run counts as unlike any other.

**The fix's own bugs.** An independent test found two. A case class with a `var` in its body passed for unchanged, so counts of 120,000 rows summed to 120,099. Such a class now counts as unknown. And combined copies depend on the rows' order, so sums of vectors were refused. Short arrays, lists and sets are now hashed before the combine.

A further test found that this ignored the order of a `LinkedHashSet`, and serialized linked items once for each. Only a `HashSet` now lacks an order, and a value with objects is serialized whole. `scripts/spark check digests` shows both.

**Still open.** A repeated task is refused if it combines long vectors or a job's own objects to another result, or if its copies cannot be serialized, or have sets of objects without `hashCode`.

**Rejected.** A checksum of the file is far cheaper, but depends on the rows' order. It would have refused every repeated task that reads an earlier shuffle.

**Cost.** Such a task also deserializes its output once. That was not timed. SQL, PySpark and rows of plain values are as before.

**Test.** `scripts/spark check reruns`, whose objects refuse a second serialization.
