# 680. Spark on separate machines

**Status:** many small blocks take about half of Spark's time there. A large shuffle took 1.54, and now takes 1.04. That misses the aim of 0.75.

## The question, written before any machine was borrowed

The plug-in that wrote files first took [1.29 of Spark's own time](192-spark-beside-its-own-shuffle.md#on-real-machines) on separate machines, and about 1.0 on one.
The new one takes [0.36 to 0.77](431-spark-with-its-own-writer.md) on one machine. There the network is nearly free, and we can delay only the pool's packets.

**Does it still win when both shuffles pay for a network, which our bytes cross twice, and for its round trips?**

The smallest cluster that compares with the earlier one has four workers of 4 cores, four servers of 2 cores, and a driver of 4 cores.
We expect to lose with rows that do not compress, and to win with 1,000 maps by 1,000 reducers.

## The first answer

The virtual machines were AMD EPYC, 1 ms apart, and joined by tunnels that use their own cores. The build was 43b41724, with Spark 4.3.0.
The command was `integrations/spark/tests/bench.py`, with `--master` and `--pool`. The runs took turns, and all answers agreed.

| Maps by reducers | Own shuffle, s | Keelring, s | Ratio of medians |
|---|---|---|---|
| 16 by 16, 2 GiB | 3.47, 3.34, 3.65 | 7.13, 4.75, 5.36 | **1.54** |
| 1,000 by 1,000, 1 GiB | 10.14, 10.63, 10.79 | 5.70, 6.42, 6.99 | 0.60 |
| 16 by 16, rows that compress | 2.17, 2.30, 2.45 | 2.07, 2.09, 2.80 | **0.91** |

**A wrong guess:** we had blamed the second crossing alone. But the tasks waited for four fifths of their time, and the runs differed by half. The links were used unevenly.

| Cause | Change |
|---|---|
| Each output chose its server at random. Of 16 outputs on four servers, the busiest then has about six. | **Turns.** An executor takes the servers in turn, from a random start. |
| Every reduce task began with the first output, so all crowded the same few servers. | **Staggering.** Each partition begins elsewhere. Up to 16 MiB are asked for at once anyway, and keep the maps' order. |
| Rows that shrink by 14% were never compressed, which is right only on a free network. | **Compression** of the next buffer, whenever the task has waited for a quarter of its time of filling. |

Turns by the task's number would be exact across executors. But Spark deals tasks out in turn too, so an executor could end up with one server. That was not built.
Nor was cutting an output across all servers, since the loss of one would then cost every map task. Shuffles of RDDs get only the turns.

On one machine, with each server's link held to 500 Mbit/s, one run took 42.9 s before and 17.4 s after. The links alone need 14.9 s.

## The second question, written before the second cluster

Rows that do not compress took 1.54 of Spark's time. Three changes cut that job from 43 s to 17 s on one machine with shaped links.
**Do they also close the gap on real machines, whose network costs processor time, and what does each gain there?**

These were nine new machines, and slower ones. A limit of 440 s cut the third round short. Seconds:

| 16 by 16, 2 GiB | Runs | Of Spark's in the same round |
|---|---|---|
| Spark's own shuffle | 4.24, 3.80, 3.54 | |
| No change | 5.74, 5.71 | 1.35, 1.50 |
| Only turns | 4.63, 5.07 | 1.09, 1.33 |
| Only staggering | 5.00, 5.34 | 1.18, 1.41 |
| Only compression | 4.77, 4.84 | 1.13, 1.27 |
| **All three** | 4.11, 3.96, 3.84 | **0.97, 1.04, 1.08** |

| With all three | Own shuffle | Keelring | Ratios |
|---|---|---|---|
| 1,000 by 1,000 | 14.18, 13.51, 13.47 | 6.30, 6.97 | 0.44, 0.52 |
| Rows that compress | 3.00, 2.46, 2.59 | 1.95, 2.92 | 0.65, **1.19** |

The large job's tasks still wait for two thirds of their time. The workers' links carry 3,640 MiB, against about 2,630 with Spark's own shuffle.
We did not measure what the tunnels can carry, so we do not know how near to their limit that is.
