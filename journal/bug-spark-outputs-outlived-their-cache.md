# Spark's outputs outlived the cached block that they were made from

**Found by** an independent test of the connectors. A table had a random token in each row, and was cached so that the tokens would stay. One executor was killed during the table's join with itself. The join gave 3,000 of 4,000 rows, with no error. Spark alone gave all.

**Cause.** Spark runs a map task where its cached block is, and so loses the block and the output together. With the pool the output survived. One side of the join kept the block's first run, and the other got its second. No finished map task was repeated, so no sums were compared.

**Fix.** `LostCaches` knows which executor holds each block. When an executor ends, the outputs that were made from its blocks are given up, and their repeats are judged by their sums.
Spark would never repeat those tasks if a later shuffle is whole, so each later shuffle gives up one output too. If a repeat has other rows, [the usual rollback](830-spark-rolls-back-what-it-can.md) takes the rest.

A task may end after its output was declared outdated, so `OutdatedOutputs` remembers the first task whose output counts. A reader's claim is answered only once the driver has dealt with all earlier events. Those come through a queue without a bound, because Spark's usual queues drop events.

## A mistake in the first fix

Giving outputs up made some jobs wrong that the old jar, by reading, gets right. A table is joined with its own broadcast, and the join's outputs are made. After the executor's death they were made again, from the new block and the old broadcast, and had no rows at all. A random job without any shuffle led us to that.

So `CacheResults` notes the results that were made straight from a cache: those of a running job or query, and broadcasts. Other rows from a lost block are refused while such a result lives. The results of finished jobs do not count, or the `count` that fills a cache would fail every later recovery.

## The options

| Option | |
|---|---|
| Compare the block's two runs | Spark shows a plug-in no cached rows. |
| Give up all outputs of every later shuffle | On paper. An iterative job with a cached input would repeat all its iterations for one executor. |
| Keep the outputs until a stage uses the cache again | Built first. It passed the scripts that had shown the bug, and repeated nothing when a job needed only the outputs. But until then the old outputs can fill another cache or a broadcast, which later meets the new block. We saw that by reading, and the check now has that case. The code is [kept](spark-lost-caches/LostCaches.scala). |
| **Give the outputs up at the executor's end** | Chosen. It is also the shortest. It fails some sound jobs, but [letting outputs wait](bug-spark-gave-up-sound-outputs.md) was worse. |

## What it costs

- After an executor's end, the map tasks that read its cached blocks run again, as in Spark alone. So does one task of each later stage. In the check, a lost cache of two partitions before two stages costs three tasks, where it cost none.
- If the block comes back with other rows, and a result has already come of the old outputs, a job that needs those outputs again now fails. Spark alone may finish it. The driver cannot tell a result that the user has taken from a broadcast that lives on. This also holds for an executor that is released with its cache, which Spark does only under `cachedExecutorIdleTimeout`.
- Each reader's claim passes through one more thread of the driver.
- Two jobs of 1,000 almost empty reduce tasks, in local mode, took 15.0, 14.8 and 13.6 s of processor time on the old jar, and 16.9, 15.7 and 15.4 s on the new one. That is about 0.8 ms a task. Each pair ran at the same time on a busy machine, with only the quick compiler. We did not find out where the time goes.

## What is left

An evicted block, and a block that two executors compute at once, can have two runs with no fault. A result or a surviving cache may keep a lost block's old rows, and meet the new ones where no map task is repeated. So may rows that a program has collected and broadcast itself. In that last case the old jar could be right by luck, since it repeated nothing. By reasoning, Spark alone mixes all of these too, and the guide says so.
An executor counts as lost only once the driver has noticed its end.

## Tests

`scripts/spark check lost_caches`. On the old jar its first join had 0 of 8,000 rows.

`scripts/spark check random_jobs` builds jobs of RDDs and of SQL from random shuffles and caches, and kills the executor or wipes a server while a task is held. On the old jar, seed 9 gave 1,000 different rows in place of 600.
On the new one, 44 of the seeds 0 to 59 were right, 16 were refused, and none was wrong. We did not run the refused ones on Spark alone. The campaign of some hundreds is still to be done.
Its first version also made jobs whose result tasks read a cache directly. Two of those were wrong on the new jar too, since no map task is repeated there. Each branch now has a shuffle.
It has one executor, and no speculation, overflow, clean-up or second context yet.
