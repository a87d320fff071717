# Spark's local mode hung on partly cached rows

**Found by** an independent test of the connectors, whose job hung after the pool's only server was replaced. We first blamed that replacement, and then the test's rig. It hung with no fault too, and a dump of the threads showed that no task had begun.

**Cause.** Each server passes for a host, which Spark prefers for a reduce task if one output has a fifth of its input. Once another task has run on the executor that caches its partition, such a task waits 3 s for its host. A cluster offers its cores again each second. Local mode does so only when a task ends.

**Fix.** In local mode the driver's timer asks for an offer.

**Rejected.** Spark reads `spark.shuffle.reduceLocality.enabled` before it makes the plug-in. Naming the writer's real host would lose the outputs with that host.

**Cost.** Such a stage still waits for Spark's 3 s, and up to 2 s more.

**Test.** `scripts/spark check caches`.
