# Spark's times with the plug-in's own writer and reader

**Status:** the targets are met on one machine. Real machines have not been tried, and a job that is bound by its network will lose.

The command was `scripts/spark bench --repeats 1 --pool-mib 4400`, three times, at commit 23b51d8f with Spark 4.3.0. Two executors of two cores, the driver,
four nodes and a warden shared five cores of a quiet machine. Two other such runs had other cores meanwhile. All answers agreed, and no output went to a file.

| Maps by reducers | Own shuffle, s | Keelring, s | Ratio in each run | Target |
|---|---|---|---|---|
| 16 by 16, 2 GiB | 8.28, 5.41, 6.43 | 4.13, 3.61, 3.65 | 0.50, 0.67, 0.57 | 0.75 |
| 200 by 200, 1 GiB | 9.63, 6.77, 7.36 | 4.51, 4.06, 4.05 | 0.47, 0.60, 0.55 | 0.75 |
| 1,000 by 1,000, 1 GiB | 21.90, 18.77, 20.99 | 8.21, 8.42, 7.66 | 0.37, 0.45, 0.36 | 0.5 |
| 32 by 32, 2 GiB, sorted | 7.82, 6.41, 6.57 | 4.43, 4.36, 4.24 | 0.57, 0.68, 0.65 | 0.75 |
| 16 by 16, rows that compress | 4.46, 3.96, 4.11 | 2.72, 3.06, 2.70 | 0.61, 0.77, 0.66 | |

The first run flatters us: Spark's files probably met memory that the machine had never touched. The nodes take theirs at the start, with `--populate`.
Without that, a first job on a busy machine took 7.8 s where Spark took 6.1, and the nodes used 8.5 s of processor time in place of about 1.5.

With `--latency-us 1000`, which delays only the pool and not Spark's own shuffle, the ratios were these.

| 16 by 16 | 200 by 200 | 1,000 by 1,000 | sorted | rows that compress |
|---|---|---|---|---|
| 0.58, 0.76, 0.68 | 0.51, 0.73, 0.64 | **0.67, 0.81, 0.65** | 0.57, 0.72, 0.72 | 0.78, 0.85, 0.64 |

So a millisecond costs each of 2,000 short tasks about 12 ms. A task waits for its seal and for its first window, and nothing overlaps with those. That is the next thing to cut.

On four busy cores, single runs gave 0.79, 0.55, 0.49, 0.91 and 0.79. In a profile of the first job there, Java's compilers had a third of the samples.

**TPC-H has no times.** Three runs of `--cases tpch` at scale 2 met our limit of 200 s before their second halves had ended.
