# 682. TPC-H on Spark, and Spark's versions

The plug-in was tuned on jobs that do little but shuffle. TPC-H had only checked its answers, and [had no times](431-spark-with-its-own-writer.md).

## Times

**The 22 queries took 0.78, 0.88 and 0.86 of Spark's own time.** The pool gains nothing on queries 1, 6, 8 and 17, which mostly scan. Single runs lost up to 13%, on queries that shuffle almost nothing.

The command was `scripts/spark bench --cases tpch --scale 3 --cores 4 --repeats 1 --pool-mib 2400 --queries ...`, three times, at a4ffe02b with Spark 4.3.0, on a machine of 32 cores (AMD EPYC).
Queries 1 to 7, 8 to 16 and 17 to 22 each had eight cores, for two executors, the driver and a pool on loopback. Each application first ran its queries untimed. All rows agreed, and no output went to a file.

| Query | Shuffled, MiB | Own shuffle, s | Keelring, s | Ratio of medians |
|---|---|---|---|---|
| 1 | 0 | 5.69, 5.56, 5.24 | 5.68, 5.62, 5.72 | **1.02** |
| 2 | 4 | 2.66, 2.56, 2.18 | 1.92, 2.24, 1.86 | 0.75 |
| 3 | 119 | 4.99, 4.56, 3.98 | 3.40, 3.34, 3.14 | 0.73 |
| 4 | 31 | 2.03, 2.00, 1.91 | 1.91, 1.65, 1.61 | 0.82 |
| 5 | 296 | 7.01, 4.67, 5.42 | 4.32, 4.61, 4.17 | 0.80 |
| 6 | 0 | 0.61, 0.53, 0.62 | 0.68, 0.56, 0.61 | 1.00 |
| 7 | 141 | 3.60, 3.62, 3.60 | 2.85, 2.55, 2.68 | 0.74 |
| 8 | 21 | 3.64, 3.26, 3.52 | 3.39, 3.41, 3.49 | 0.97 |
| 9 | 124 | 5.18, 4.79, 5.07 | 4.14, 4.57, 4.76 | 0.90 |
| 10 | 159 | 5.60, 5.91, 5.51 | 4.58, 4.34, 4.78 | 0.82 |
| 11 | 1 | 2.02, 1.66, 1.36 | 1.53, 1.80, 1.54 | 0.93 |
| 12 | 41 | 2.25, 2.14, 1.92 | 1.71, 1.91, 1.86 | 0.87 |
| 13 | 42 | 2.91, 2.75, 2.86 | 2.02, 2.45, 2.12 | 0.74 |
| 14 | 0 | 1.36, 1.30, 1.37 | 1.21, 1.24, 1.25 | 0.91 |
| 15 | 7 | 2.24, 2.17, 2.24 | 1.46, 1.74, 1.74 | 0.78 |
| 16 | 12 | 2.25, 2.09, 2.22 | 1.57, 1.67, 2.00 | 0.75 |
| 17 | 65 | 3.92, 3.64, 3.55 | 3.64, 3.70, 3.50 | 1.00 |
| 18 | 264 | 9.70, 8.34, 8.98 | 7.52, 7.23, 6.95 | 0.81 |
| 19 | 0 | 1.41, 1.17, 1.69 | 1.37, 1.26, 1.21 | 0.89 |
| 20 | 2 | 2.04, 1.91, 1.83 | 1.57, 1.75, 1.68 | 0.88 |
| 21 | 344 | 7.34, 7.34, 7.95 | 4.99, 5.56, 5.78 | 0.76 |
| 22 | 20 | 1.40, 1.49, 1.33 | 1.18, 1.38, 1.25 | 0.89 |
| All | 1693 | 79.85, 73.46, 74.35 | 62.64, 64.58, 63.70 | 0.86 |

**The order may flatter us.** Spark's own shuffle always ran first, and [another benchmark](683-the-scratch-directorys-times.md) had the last eight cores, and used the disk most at first.
The tasks ran for 470, 419 and 432 s, against our 344, 360 and 352. Writing and waiting for shuffles took 58, 40 and 44 s against 12, which explains under half of that difference.

In the second run Py4J logged a reset connection once. Every benchmark printed its whole table, and we did not look further.

## A false alarm

The benchmark first stopped with "q10: other rows". That query has no limit here, and rows of equal revenue come in any order. Two runs of Spark's own shuffle differed in 32 places of 76,111.
The rows, and the order of the revenues, were equal. The benchmark now compares the rows without their order.

## Versions

Continuous integration runs every check on 4.3.0, and only `rows` on 3.5.10. The guide named 4.0.6, 4.1.4 and 4.2.1 too, but the journal had no record of those.
At 4499dddb each of the three built, and passed `queries`, `servers`, `rows`, `losses`, `spread` and `tight`. The other 13 checks were not run on them.
