# Abandoned readers used up Spark's memory

**Found by** an independent test of the connectors. A join of 2 MB in 400 partitions, followed by `coalesce(1)`, killed the JVM with `OutOfMemoryError`.

**Cause.** A `Download` took 4 to 16 MiB when it was made, and gave them back at its last byte or at its task's end. A join skips partitions or stops in them, and Spark does not tell the reader.

**Fix.** A download takes buffers at its first read. That alone would leave the half-read ones, so its task's other downloads then give theirs back, except for the two that fetched last. One that goes on fetches again. Closing them would be wrong, since a task may interleave readers.

**Cost.** The first windows of a join's two sides are no longer fetched side by side, and each read takes an uncontended lock. This was not timed.

**Test.** `scripts/spark check abandoned` has unread and half-read readers.
