# Spark keeps its own writers and reader, and the driver decides what is lost

**Status:** adopted.

## The problem

Tidewell's engines should need no new code. A trial of 93 lines had shown that a subclass of Spark's shuffle manager works. It freed nothing, repeated
all 40 map tasks when one server of four was lost, and took 30 s in place of 7 s for 20,000 blocks a millisecond away.

## Choices

The trial ran the first comparison. The others were made on paper.

| Question | Chosen | Rejected |
|---|---|---|
| Where do the bytes leave Spark? | From the finished file, which is then also the fallback. | A writer straight into the pool had no way back to the disk, and doubled Spark's count of bytes. |
| How are blocks read? | All offsets in one call, then windows of 4 MiB across blocks, one ahead. | Offsets in the map status grow with maps times partitions. Whole blocks need unbounded memory. |
| How is a shuffle freed? | The driver frees the references that Spark has. It then lists the group, for parcels of killed or repeated tasks. | A group for each shuffle would escape the operator's limit on an application. A list alone frees nothing while one server is silent. |
| How does Java hold the client? | By a number, with arrays that are copied. | Pointers and direct buffers save a copy, but a killed task could free memory under a read. |

## What the checks found

Spark gives a stage four attempts, and a failed task names only one lost executor. Four lost servers could so fail a job. A reader therefore tells the driver
of every server that fails it.

At first the reader also named one server to Spark. When all four servers lost their memory, one map task then ran twice more in place of once. By the log, a slow task of the old
attempt had named a server whose outputs were already being made again. Now the exception names no server, and the driver gives a server up only if the failed parcel is still registered.

We guessed that an executor with outputs in files could be released, at the cost of a few tasks. The check of a full pool saw Spark release such an executor in the middle of a job, and
repeat seven map tasks. That could have recurred until the job failed. Dynamic allocation keeps executors that have cached blocks, so its monitor is now told of an invented block.

An executor that cannot reach the pool would fail every attempt, while the others kept writing to the pool. So a stage's third attempt uses files.

The plug-in has no planted bugs, because neither the simulator nor loom runs Spark.
