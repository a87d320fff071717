# Spark beside its own shuffle

**Status:** a first measurement, at `61fb72c`. Several targets are missed or not yet measured.

## On a quiet machine

The command was `scripts/spark bench --repeats 1 --tpch 1 --pool-mib 6144`, three times, with four executors of four cores on one machine. A shuffle had 3.5 GiB.
Our limit of 210 s for a run was too short, and cut off the end of every run. A dash marks what that lost.

| Case | Own shuffle, s | Keelring, s | Ratio in each run | Target |
|---|---|---|---|---|
| plain | 9.74, 7.45, 7.50 | 8.41, 8.44, 7.46 | 0.86, 1.13, 0.99 | 1.05 |
| the pool runs full | 9.09, 6.70, 7.66 | -, 9.00, 7.72 | -, 1.34, 1.01 | 1.1 |
| the pool is full | 8.69, 7.13, 7.69 | -, 8.19, 7.92 | -, 1.15, 1.03 | 1.1 |
| 20,000 blocks, a millisecond away | 1.95, 1.12, 1.44 | -, 1.87, 1.76 | -, 1.67, 1.22 | 1.3 |
| TPC-H at scale 1 | 58.7, 53.5, 55.0 | - | - | 1.05 |
| an executor is ended | 21.0, 17.1, 16.7 | - | - | a clear win |

Spark's own shuffle has its best case here. Its files are in the page cache of one machine, and it does not get the added millisecond.

## On a shared machine

The command was `scripts/spark bench --executors 3 --cores 2 --pool-mib 2048`, and a shuffle had 1.2 GiB. A time limit cut off the last run here too.

| Case | Own shuffle, s | Keelring, s |
|---|---|---|
| plain | 4.06, 3.37, 3.94 | 3.95, 4.39, 4.60 |
| the pool runs full | 3.73, 3.75, 3.66 | 4.79, 4.54 |
| the pool is full | 4.32, 3.43, 4.13 | 7.08, 5.98 |
| 20,000 blocks, a millisecond away | 1.51, 1.55, 1.38 | 2.23, 2.27 |
| an executor is ended | 10.98, 11.20, 14.59 | 9.91, 4.67 |

After the executor's end, Spark's own shuffle repeated 8 of 24 map tasks, and Keelring's repeated none.

The full pool is the clearest miss. In those runs 13% of the outputs still reached the pool. So a probe had found room, and the next tasks probably waited for
[a slow refusal](191-a-task-does-not-wait-for-a-full-pool.md) again.

## On real machines

These runs are of a30cf41, after [the slow refusal was cured](149-a-dry-ring-is-a-full-server.md). Four workers of 4 cores, a master and four memory servers each had a virtual machine, 2 ms apart. A shuffle had 1.2 GiB.
The command was `integrations/spark/tests/bench.py` with `--master` and `--pool`.

| Case | Own shuffle, s | Keelring, s | Ratio of medians | Target |
|---|---|---|---|---|
| plain | 3.92, 4.24, 3.80 | 5.30, 4.81, 5.05 | **1.29** | 1.05 |
| the pool runs full | 3.64, 3.60, 3.32 | 4.32, 3.88, 6.59 | **1.20** | 1.1 |
| the pool is full | 3.18, 3.61, 3.53 | 3.75, 3.46, 3.39 | 0.98 | 1.1 |
| 20,000 blocks | 1.41, 1.22, 1.58 | 1.52, 1.21, 1.33 | 0.95 | 1.3 |
| an executor is ended | 11.13, 9.61, 9.78 | 4.31, 4.16, 11.58 | 0.44 | a clear win |

Every byte crosses the network twice with Keelring, and only three quarters of the bytes cross it once with Spark's own shuffle. On these machines the network costs processor time, which probably explains the plain case.
We did not look into the one slow run after an executor's end. It repeated no map task.
