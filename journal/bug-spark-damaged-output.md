# One damaged output aborted a Spark job

**How it showed.** After one flipped bit in a map output, Spark's own shuffle recovered. With the pool, the stage failed four times, and no map task was repeated.

**The cause.** The plug-in presents the pool's blocks as the reader's own. Spark's reader, which finds the damage as it decompresses, therefore blamed its own executor, and the parcel stayed registered.

**The fix.** When a task fails in that way, the plug-in reports the block's server instead. All of that server's outputs are made again, as Spark does for an executor.
Dropping only the one output would be cheaper, but four damaged outputs on one bad server would then use up a stage's four attempts. Offsets that cannot be right are treated in the same way.

**The test.** `scripts/spark check damage` fails without the fix.

**One run is not explained.** Two checks read corrupt blocks although no damage was injected. The client was of commit 82097943, and the nodes and the format were of an earlier build.
Later clients passed on those same nodes and on their own, and 27,136 parcels of random sizes read back right from twelve threads on crowded cores.
