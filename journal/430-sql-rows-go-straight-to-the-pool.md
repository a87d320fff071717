# SQL's rows go straight to the pool, and Spark's own writer is the way back

**Status:** adopted. It replaces [190](190-spark-keeps-its-writers.md)'s first choice for SQL's shuffles. [431](431-spark-with-its-own-writer.md) has the times.

## The problem

The plug-in did all of Spark's work, files included, and then added a transfer. It took 0.94 to 1.15 of Spark's own time.
In profiles, Spark's serializer and its streams had 41% of the Java samples, and files and LZ4 had 62% of the native ones.

A prototype had a writer and a reader of its own, but no accounting of memory, no spilling, no encryption and no way back to a file.
These are its seconds on five noisy cores, as means of two runs.

| | 16 maps by 16 reducers | 1,000 by 1,000 |
|---|---|---|
| Spark's own (median of three) | 7.2 | 24.9 |
| The writer alone | 5.9 | 15.0 |
| The reader alone | 6.3 | 16.2 |
| Both (median of three) | 5.5 | 12.6 |
| Both, with no compression | 4.2 | 10.2 |

## Choices

Only the chosen options were built, apart from the prototype's.

| Question | Chosen | Rejected |
|---|---|---|
| When do rows leave the task? | Whenever a partition has a full frame. The pool is read page by page anyway, so a partition's frames need not be neighbours. | The prototype kept the whole output. Runs of 32 MiB would be copied twice, and no longer fit the processor's cache. |
| What is a spill? | Sending the frames early. | A file would be read again only to be sent. |
| What is the format? | Frames of whole rows, each with a CRC that is tied to its map task. Rows are used in place. | Spark's LZ4 stream splits rows between blocks, has no checksum when compression is off, and can only be encrypted as a whole. |
| When are rows compressed? | If they shrink by a quarter. After a frame that does not, up to 63 are sent as they are. | Always: the prototype paid 1.3 s of 5.5 to save 14% of the bytes. Never: rows that compress would take 2.7 times the room. |
| How does a refused output reach a file? | Spark's own writer gets all rows, beginning with those that were sent. It then spills, encrypts and counts as always. | Writing our frames to Spark's file would need a merge, Spark's checksums and a second reader. |
| And what the pool has lost meanwhile? | The task ends as killed, which Spark repeats and does not count. | A failure would end a local job at once. A copy on disk is the cost that we set out to remove. |
| Where is the index? | In bands of 128 partitions, behind a directory. An executor keeps bands in a 64th of its heap. | The prototype kept whole indexes. With 10,000 maps by 10,000 reducers, every task would read 800 MB once those no longer fit. |
| How do bytes reach the native library? | Direct buffers that only the garbage collector frees. | Arrays cost a copy and page faults. Raw addresses could be freed under a killed task's read. |

The quarter is a judgement. Compression never pays in processor time here, and only saves the pool's memory and the network.
The benchmark's usual rows shrink by 14%, and so gain from this rule. Its case `packed` and TPC-H do not.

## What we had not foreseen

- **Part of a job went to files in a pool that was 57% full.** A profile showed Spark's own writer at work, probably because one server was full. A task picks its server before it knows its size, and one refusal
  closed the whole pool to its executor for 2 s. Now only a refused first buffer does that, and an output whose server runs full is copied to another, once.
- **Spark keeps a task's listeners until the task ends.** One that frees a reader's buffers would have kept thousands of readers alive under `coalesce`. We found that by reading, and no check covers it.
- **Recovery hides bugs.** Spark makes a damaged output again, and [that hid real damage](bug-two-layouts-under-one-version.md). A check now fails on any lost or damaged output that it has not announced.

## Other versions of Spark

Two small classes differ. Spark 4.1 added checksums of a map task's rows, which the writer must compute as Spark would.
Spark 3.5's scheduler has no event that answers, so there we run code on its thread through a method of a task set that is reported as failed.
