# Abandoned readers kept their rows on Spark's heap

**Found by** an independent test of the connectors, after [the first fix](bug-spark-abandoned-readers.md). One task took the first row of each of 400 partitions. With rows of 3 MB, it died of `OutOfMemoryError: Java heap space`. Plain Spark ran the job.

**Cause.** The first fix took back only the direct buffers, and its test had small rows. The task's completion listener asked the `RowReader` for its last count of rows. So it kept the reader, whose decoder has several arrays as large as a row.

**Fix.** The count is an object of its own, and the listener is made before the reader. The listeners of the other reader refer to no stream or decoder.

**Cost.** One more indirection for each row, which was not timed. An abandoned reader's list of outputs still stays until its task ends.

**Test.** `scripts/spark check firsts`, which also checks that the rows are still counted.
