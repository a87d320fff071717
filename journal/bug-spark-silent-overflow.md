# A silent overflow path hung Spark's queries

**Found by** an independent test with a stand-in for an object store. A job that needed nothing of the store stood still for all the 75 s of its silence.

**Cause.** Reads, writes and probes of the path had no deadline. A store's client may try for many minutes, and may ignore an interrupt.

**Fix.** Every use of the store runs on a thread of its own, and its caller stops waiting at a deadline. The thread reads into its own arrays, so a late answer touches no buffer.

| Use | Its time |
|---|---|
| A read of one file | `readTimeout`, and as much more for each extent that has come |
| A write | `writeTimeout`, and as much more for each piece of up to 16 MiB that the client has taken |
| A deletion | 20 s, and as much more for each file of a dropped shuffle |

When a read runs out of time, the reads that wait for a thread fail with it. One deadline for a whole window lost on paper, since a sound store may need long for thousands of files.

The job above now takes 8 s, with a read timeout of 3 s.

**Cost.** Each request passes to another thread. A shuffle of 40 by 40 small blocks, wholly on a local directory, took 0.82 to 1.26 s before, and 1.14 to 1.37 s after. Those are nine runs each, from three applications of each jar in turn, on a busy machine. A store that is slower than these times has its outputs made again, or left in files. The last deletion is interrupted after 20 s, where it used to go on for as long as the JVM lived.

**Tests.** The case `silent_overflow_holds_up_a_recovery`, and `scripts/spark check silent_overflow`.
