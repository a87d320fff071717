# A writer on a drained server reported its lost lease for ever

**Found by** an independent test of the connectors. An operator drained a server, whose machine then rebooted. A Spark map task that had sent bytes there never ended.

**Cause.** A `one_server` writer copies its pages off a server that drains. Reading lost pages gave `LeaseLost` at every append, although the manual says that it comes once and that trying again works. The plug-in did try again, without a limit.

**Fix.** A writer reports each lost lease once. If the same loss stops it again, it gives `Gone`. A writer that need not move behaves as before, so its appends succeed and its seal reports the loss.

Each loop of retries in the plug-in now has a deadline too.

| Loop | Deadline |
|---|---|
| Calls that hear of lost leases | The read or the write timeout. It counts from the first report, since a pause that costs leases may outlast any timeout. |
| [The wait for room](bug-spark-wait-for-room-renewed-itself.md) | 3 s |
| A repeated task's wait for the readers of its earlier rows | 10 minutes, since those are the job's own tasks. No test waits for that. |

The overflow's reads and writes still take as long as Hadoop's client tries.

**Cost.** A writer keeps a list of the losses that it has reported, which is usually empty.

**Tests.** `a_writer_that_must_move_lost_bytes_reports_the_loss_only_once`, with the planted bug `writer-reports-a-loss-for-ever`, and `scripts/spark check lost_drain`. That check had not ended after 170 s on the old jar.
Its first version passed on the old jar. It left the rebooted server unformatted, and the task then ran again for another reason.
