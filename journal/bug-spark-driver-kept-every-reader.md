# Spark's driver kept a record of every reduce task

**Found by** an independent test of long-running applications, which read one kept shuffle again and again.

**Cause.** Each reader's claim stayed until its shuffle was dropped.

**Fix.** Every 2 s, the claims of failed readers are dropped, and those of ended readers are merged. One claim stands for all with the same range of map tasks and the same kind of outcome, which is a result or a later shuffle. A stage that Spark still has keeps claims of its own, since a clean-up asks about it.
After 15,000 more reduce tasks, the driver now has no more live objects of the plug-in's classes than before.

**Cost.** One pass over the claims, on the scheduler's thread, every 2 s while readers run.

**Test.** The case `spark_driver_grows_with_each_reader`.
