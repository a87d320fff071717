# An early executor killed a starting Spark application

**How it showed.** With the driver's starting thread held for a while, every executor died as it started, for ever. It was never seen without that hold.

**The cause.** Spark starts its scheduler before the plug-in's driver, which named the application's group. The scheduler copies the settings once, for its first executor, so no later executor found the name either.

**The fix.** The driver's shuffle manager, which is made before the scheduler starts, names the group.

**The test.** `scripts/spark check early` holds that thread until an executor has its settings, and fails without the fix.
Its first version suspended the thread from outside, and failed by chance: no executor was launched until the thread went on, probably because it held a lock. A class loader now holds it at a fixed place.
