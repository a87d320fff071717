# A Spark task waits for its upload, and that is most of the gap

**Status:** the cause is partly measured, and the target of 1.05 is probably still missed. The changes have not been timed on real machines.

## The problem

On real machines 2 ms apart, [the plain job took 1.29 times as long](192-spark-beside-its-own-shuffle.md#on-real-machines) as with Spark's own shuffle, which is 1.15 s more.
Each task slot runs four map tasks of 19 MiB in turn, and then four reduce tasks.

## Where the time goes

The machine at hand was overloaded, so we gave the nodes a latency of 10 or 20 ms, and counted round trips. Four threads of one client each stored 19 MiB.

| Step of one map task | Round trips |
|---|---|
| Getting the pages and writing them | about 31 |
| Of those, for the bytes alone: a channel has 2 MiB in flight, and starts slowly after an idle second (calculated) | 15 |
| The last page and the seal | 12 |

At 2 ms, the 43 round trips of four tasks make 0.35 s. A reduce task waited for about 13 round trips, which makes 0.1 s.
The other 0.7 s would be the time in which a worker sends its 300 MiB, at about 430 MiB/s. That rate is a guess, and `scripts/spark bench` now prints the times of both stages to test it.
Spark's own shuffle sends and receives at the same time, while its reduce tasks compute. Our upload overlaps with nothing, because Spark's writers have no output until their input ends.

## Options

| Option | Result |
|---|---|
| Pieces of 2, 4, 16 or 64 MiB | 50, 50, 42 and 44 round trips. **64 MiB is chosen,** because a full pool then refuses an output before any of it is sent. |
| **Three windows ahead, in place of one** | Chosen. A reduce task waited 86 to 109 ms in place of 115 to 160 ms, in four jobs each at 10 ms. |
| Finish the task first, and upload in the background | On paper. It would hide the whole upload, but a killed executor would then cost finished tasks. |
| Grab the pages while the task computes | On paper. It saves about 16 round trips, or 2% of the job. But 48 tasks would hold 0.9 GiB empty, of a node's share of 1.6 GiB. |
| A writer of our own, which sends rows as they come, as Celeborn does | Not built. Only this can meet the target and keep the promise. It replaces three of Spark's writers, and needs a second way back to the disk. |
