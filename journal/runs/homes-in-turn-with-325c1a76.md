# 3e9c2582, which has homes, in turn with 325c1a76

The two commits ran in turn, three times, on an otherwise idle virtual EPYC with 32 cores and 128 GiB. Each was built with `cargo build --release`. There was no warm-up, and 325c1a76 went first.
Each cell lists its runs in order. **The first turn was disturbed:** the machine's processors waited for their host for 228 s during 325c1a76's runs, and 203 s during 3e9c2582's. In the later turns, that was 3 and 9 s, and then 3 and 43 s.

    scripts/workloads tidewell --via c,redis --seconds 10
    scripts/workloads tidewell --via c --seconds 10 --set pool.servers=64 --set pool.pages_per_server=4194304 --set clients.threads=46
    scripts/workloads wide --via c --seconds 8 --set pool.servers=32 --set pool.pages_per_server=8388608
    scripts/workloads lost-rack --via c --seconds 20
    scripts/workloads churn few-free bursts single touch large --via c --seconds 8
    scripts/workloads flat-out --via c --seconds 5

Ownership was checked, and no run had a violation. The pools were not drained afterwards, so lost pages would not have shown.
The runs are shorter than the 40 s that [the manual](../../testing/lab/README.md#the-report) asks for when two allocators' cores are compared.

## In turn

Bold figures are worse in every run than all three of 325c1a76.

| Workload | Figure | 325c1a76 | 3e9c2582 |
|---|---|---|---|
| `tidewell`, at 25.5 M pages/s | missed, % | 0.073, 0.057, 0.069 | 0.058, 0.037, 0.040 |
| | p99, us | 2.3, 2.2, 2.4 | **3.1, 2.6, 2.7** |
| | background's cores | 7.3, 6.0, 6.9 | 3.4, 2.4, 2.5 |
| | servers' cores | 3.4, 2.7, 3.0 | 1.6, 1.3, 1.3 |
| | all cores, with the workers | 21.8, 18.7, 21.1 | 17.4, 13.1, 13.8 |
| | reserves, % of the pool | 2.4, 2.4, 2.4 | **3.3, 3.4, 3.3** |
| | through the ring, % | 100, 100, 100 | 100, 100, 100 |
| `tidewell` through Redis | missed, % | 0.033, 0.027, 0.032 | 0.041, 0.024, 0.022 |
| | p99, us | 0.86, 0.77, 0.86 | **1.7, 1.5, 1.5** |
| | background's cores | 4.6, 4.3, 4.5 | 4.1, 3.4, 3.4 |
| | servers' cores | 1.7, 1.6, 1.7 | 1.7, 1.4, 1.3 |
| | all cores, with the workers | 14.2, 12.8, 14.1 | 15.8, 12.4, 12.5 |
| | reserves, % of the pool | 2.9, 2.9, 2.9 | **3.4, 3.4, 3.5** |
| `bursts` | missed, % | 13, 0.21, 1.2 | 0.057, 0.10, 0.062 |
| | refused, % | 12, 0.13, 1.2 | 0.001, 0.042, 0.004 |
| | missed by the worst client, % | 39, 7.0, 9.2 | 0.22, 5.9, 1.1 |
| | begun late, % | 31, 14, 15 | 14, 15, 15 |
| | background's cores | 11, 7.1, 7.0 | 4.6, 4.9, 4.9 |
| `single` | missed, % | 1.3, 0.79, 0.84 | 0.88, 0.87, 1.1 |
| | p99, us | 39, 4.6, 4.9 | 6.1, 6.4, 32 |
| | background's cores | 2.9, 2.2, 2.3 | 1.4, 1.4, 1.5 |
| `touch` | missed, % | 33, 0.053, 0.053 | 0.061, 0.058, 0.054 |
| | begun late, % | 65, 0, 0 | 0, 0, 1.0 |
| | p99, us | 2.2, 2.4, 2.3 | **2.8, 2.9, 2.9** |
| | background's and transfers' cores | 14, 9.4, 9.4 | 6.2, 6.4, 7.1 |

At the peak, the background takes about 0.4 of its former time. As shares of Redis's in the same turn, the background has 0.83, 0.71 and 0.74, and the servers 0.94, 0.93 and 1.0.
**With the workers counted, Keelring still costs more than Redis:** 1.10, 1.06 and 1.10. It misses 1.4, 1.5 and 1.8 times as often.

Redis's figures differ between the commits too, and its p99 doubled. We did not look for the cause. `single` did not improve: it is slightly worse in the two quiet turns.

## 3e9c2582 alone

These ran in the same turns. None had a refusal.

| Workload | Missed, % | Worst client, % | Late, % | Background's cores | Servers' cores | Through the ring, % | Connections | Busiest server |
|---|---|---|---|---|---|---|---|---|
| `tidewell` on 64 servers | 0.062, 0.050, 0.045 | 0.088, 0.075, 0.15 | 0 | 4.2, 3.1, 2.8 | 2.1, 1.8, 1.6 | 100 | 14 | 1.1 |
| `wide` on 32 servers | 0.10, 0.099, 0.098 | 0.21, 0.19, 0.23 | 0.048, 0.034, 0.005 | 7.7, 7.0, 6.7 | 4.2, 3.8, 3.6 | 97 | 8.3, 8.0, 8.0 | 1.1 |
| `lost-rack` | 0.052, 0.046, 0.040 | 0.066, 0.062, 0.053 | 0.020, 0.018, 0.006 | 2.9, 3.0, 2.7 | 1.5, 1.6, 1.4 | 98 | 13, 13, 14 | 1.1 |
| `churn`, in turns 1 and 3 | 0.076, 0.072 | 0.54, 0.73 | 0 | 3.1, 3.1 | 2.4, 2.4 | 99 | 12 | 1.1 |
| `few-free` | 0.11, 0.098, 0.093 | 0.20, 0.17, 0.17 | 0 | 3.2, 3.1, 3.0 | 1.3, 1.3, 1.2 | 36, 39, 40 | 6.7, 6.6, 6.5 | 6.5, 5.9, 6.1 |
| `large` | 0.29, 0.35, 0.29 | 3.8, 3.8, 5.6 | 0 | 3.9, 4.2, 3.9 | 1.6 | 99 | | |
| `flat-out` | 0.003, 0.005, 0.003 | 0.004, 0.006, 0.005 | 0 | 4.5, 4.5, 4.6 | 1.5 | 100 | | |

- `flat-out` moved 64.6, 64.2 and 64.6 M pages/s. The reserves stayed at or under 3.4% of the pool everywhere.
- On 64 servers, the background took 1.24, 1.29 and 1.12 times its cores on four, and the servers 1.2 to 1.4 times theirs.
- In `lost-rack`, the worst second missed at most 0.065%, and a silent server's pages were handed out for at most 0.48 s. Between 1,111 and 1,167 transfers failed.
- In `churn`, `connect` took at most 130 ms, and `close` 15 ms.
- **`churn` could not start a process in the second turn,** and 64 servers did not start with 48 threads a client. Both errors point to the limit on process ids, of which the peak's clients take 31,400.

## One earlier run of 93de5364

These had 8 s each, on another such machine. They came before [a standby got its share of the budget](../420-homes.md#at-full-size).

| Workload | Missed, % | Background's cores | Otherwise |
|---|---|---|---|
| `tidewell`; through Redis | 0.047; 0.024 | 3.1; 3.1 | |
| `wide` on 4; on 32 servers | 0.11; 0.20 | 10; 9.2 | 97%; 40% through the ring |
| `lost-rack`, for 20 s; `churn`; `few-free` | 0.098; 0.15; 0.10 | 3.5; 3.5; 3.2 | 62%; 48%; 37% through the ring |
| `touch`; `large` | 0.051; 0.37 | 7.1; 4.5 | |
| `bursts` | 0.12 | 5.3 | 0.052% refused, and 17% late |
| `single` | 1.3 | 1.6 | a p99 of 37 us |
| `idle --set pool.servers=32 --set pool.pages_per_server=524288` | 0 | 0.54 | 9.3 round trips a second, 4 connections, and 0.15% of a core for each client, with the servers' part |
