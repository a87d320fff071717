# 680. Spark on separate machines

## The question, written before any machine was borrowed

The plug-in that wrote files first took [1.29 of Spark's own time](192-spark-beside-its-own-shuffle.md#on-real-machines) on separate machines, and about 1.0 on one.
The new one takes [0.36 to 0.77](431-spark-with-its-own-writer.md) on one machine. There the network is nearly free, and we can delay only the pool's packets.

**Does it still win when both shuffles pay for a network, which our bytes cross twice, and for its round trips?**

The smallest cluster that compares with the earlier one has four workers of 4 cores, four servers of 2 cores, and a driver of 4 cores.
We expect to lose with rows that do not compress, and to win with 1,000 maps by 1,000 reducers.
