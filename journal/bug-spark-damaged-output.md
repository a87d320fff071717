# One damaged output aborted a Spark job

**How it showed.** After one flipped bit in a map output, Spark's own shuffle recovered. With the pool, the stage failed four times, and no map task was repeated.

**The cause.** The plug-in presents the pool's blocks as the reader's own. Spark's reader, which finds the damage as it decompresses, therefore blamed its own executor, and the parcel stayed registered.

**The fix.** When a task fails in that way, the plug-in reports the block's server instead. All of that server's outputs are made again, as Spark does for an executor.
Dropping only the one output would be cheaper, but four damaged outputs on one bad server would then use up a stage's four attempts. Offsets that cannot be right are treated in the same way.

**The test.** `scripts/spark check damage` fails without the fix.

**One run read corrupt blocks although no damage was injected.** [Two builds had different layouts under one version](bug-two-layouts-under-one-version.md).
