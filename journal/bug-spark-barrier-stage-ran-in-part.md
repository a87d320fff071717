# A barrier stage ran in part, and hung

**Found by** an independent test of unusual situations. After a server's loss, two of a barrier stage's six tasks ran again, and waited for the other four.

**Cause.** The driver removes a lost server's outputs from every shuffle. Spark gives up a whole barrier stage only for the shuffle that a failed fetch names.

**Fix.** Wherever the plug-in removes an output of a barrier stage, it removes them all.

**Cost.** The whole stage runs again, as Spark intends.

**What is left.** By reading, a barrier stage that loses outputs while its last tasks still run can be left in part.

**Test.** `scripts/spark check barriers`. Its first version passed on the old jar, because the barrier's timeout made Spark run the whole stage again. It now also demands that no task fails.
