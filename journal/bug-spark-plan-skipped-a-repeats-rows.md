# An adaptive plan skipped the rows of a repeated map task

**Found by** an independent test of the connectors. After a lost server, a job with default settings succeeded, and its table had 50,000 rows of 100,000.

**Cause.** [An unlike run](bug-spark-mixed-two-runs-of-a-map-task.md) was admitted while no task had a claim. But adaptive execution had read the outputs' sizes, and planned no reader for the empty partitions. The new rows went there.

**Fix.** The driver notes the jobs that wait for a shuffle's sizes. Once one has ended, it counts as a claim.

**Rejected.** Refusing only rows in partitions that were empty would fail fewer jobs. But the planner also reads the number of rows, and may drop a limit or a join for it.

**Cost.** One more event on the scheduler's thread for each map task. An adaptive query whose map task gives other rows now fails from the end of its map stage on, and not only from its first read on.

**Test.** `scripts/spark check plans`.
