# A Spark driver whose group had ended did not join again

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** An application without executors had its driver paused for longer than the keep time. Later outputs then lasted only as long as the executors, and every map task ran again after those were released.

**The cause.** A process noticed the end of its group only when it stored an output or swept a dropped shuffle. A driver need do neither.

**The fix.** A process that was silent for long enough to lose its group has lost its leases too. So each process joins again within 2 s of hearing of a lost lease. That is harmless if the group still lives.
A regular list lost, because it reads whole parcel tables and waits for silent servers.

**The test** is `scripts/spark check pause`.

**The cost** is one more membership for each loss of a lease.
