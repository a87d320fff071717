# A deeply linked value ended Spark's JVM

**Found by** an independent test of [the digests of map tasks](bug-spark-mixed-two-runs-of-a-map-task.md), which had caused it.

**How it showed.** `aggregateByKey` over chains of 5,000 linked objects ended the JVM. Plain Spark shuffles only their sums.

**Cause.** The digest serializes each value before it is combined, and did not catch a `StackOverflowError`.

**Fix.** Such a class counts only by its rows' keys, as one that cannot be serialized does.

**Test.** `scripts/spark check reruns`.
