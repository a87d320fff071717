# A straggling map task replaced an output that was half read

**Found by** an independent test of the connectors. After a lost server, a count under random keys gave 299,741 for 300,000.

**Cause.** A fetch failure leaves a stage's other tasks running. One had been [admitted](bug-spark-mixed-two-runs-of-a-map-task.md), and was slow to end. Its unlike repeat was admitted too, since nobody had read yet. Spark keeps the output that comes last, so later readers got the first run's.

**Fix.** A claim's answer names the map tasks that have had unlike runs. The reader tells the driver which output of each it has found. The first reader decides, and one that finds another sum fails.

**Rejected.** A second check at the task's end leaves the time until the scheduler hears of that end. The driver cannot look in its own record in place of asking, because executors cache theirs.

**Cost.** The driver keeps a sum for each run. After an unlike run, each reader sends one more message. The job fails, although the output that was read may still exist.

**The old fetch protocol.** With `spark.shuffle.useOldFetchProtocol`, all runs of a task have one id, so a reader cannot tell them apart. The plug-in refuses that setting, which exists only for shuffle services of Spark 2. The check `settings` tests that.

**Test.** `scripts/spark check stragglers`, which registers the late output as the scheduler would.
