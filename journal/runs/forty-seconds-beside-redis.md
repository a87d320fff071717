# The peak for 40 s beside Redis, and eight short workloads

Each part had an otherwise idle virtual EPYC with 32 cores and 128 GiB, and builds by `cargo build --release`. Each cell lists its runs in order, and none is left out.
Ownership was checked, and no run had a violation. The pools were not drained afterwards, so lost pages would not have shown.

## c9f59cb8 in turn with 325c1a76

    scripts/workloads tidewell --via c,redis --seconds 40 --reports r

325c1a76 went first. The processors waited for their host for 18, 7 and 16 s during its turns, and for 1, 2 and 2 s during those of c9f59cb8. Redis was 7.0.15.
Every run moved 25.5 M pages/s through the ring, with no refusals or late grabs. The background's cores include 0.34 to 0.46 for transfers.

| Allocator | Figure | 325c1a76 | c9f59cb8 |
|---|---|---|---|
| Keelring through C | missed, % | 0.069, 0.071, 0.071 | 0.026, 0.025, 0.027 |
| | p99, us | 2.4, 2.4, 2.4 | 1.8, 1.7, 1.9 |
| | p99.99, us | 311, 311, 311 | 59, 59, 63 |
| | background's cores | 7.66, 7.51, 7.51 | 2.72, 2.56, 2.68 |
| | servers' cores | 3.43, 3.20, 3.19 | 1.15, 1.14, 1.16 |
| | all cores, with the workers | 23.1, 22.5, 22.4 | 13.7, 13.3, 14.0 |
| | reserves, % of the pool | 2.4, 2.4, 2.5 | **3.4, 3.4, 3.4** |
| Redis | missed, % | 0.030, 0.032, 0.031 | 0.019, 0.021, 0.019 |
| | p99, us | 0.86, 0.90, 0.90 | 0.64, 0.67, 0.64 |
| | p99.99, us | 82, 94, 90 | 41, 45, 43 |
| | background's cores | 4.08, 4.16, 4.10 | 3.00, 3.16, 3.08 |
| | servers' cores | 1.69, 1.74, 1.71 | 1.40, 1.47, 1.42 |
| | all cores, with the workers | 13.6, 14.0, 13.8 | 12.1, 13.0, 12.7 |
| | reserves, % of the pool | 2.9, 2.9, 2.9 | **3.5, 3.5, 3.5** |

Redis sits behind our cache and policy, and it got cheaper too. So the ratios below are to Redis at c9f59cb8, in the same turn.

### Which ratio holds at which length

Redis's clients rewrite their logs in waves, which peaked about 8, 23 and 36 s into the measurement. Their background threads swing between 1.4 and 5.7 cores, while ours stay between 2.1 and 2.7.
The shorter windows are cut from the same runs, after the warm-up of 5 s. Each has the whole run's mean for transfers added.

| Keelring over Redis | Window | Ratio |
|---|---|---|
| Background | the first 5 s, before the first wave | 1.37, 1.17, 1.20 |
| | the first 10 s | 0.83, 0.71, 0.77 |
| | the first 20 s | 0.97, 0.84, 0.90 |
| | **all 40 s, with about three waves** | **0.91, 0.81, 0.87** |
| Servers | 40 s | 0.82, 0.78, 0.82 |
| All cores | 40 s | 1.13, 1.02, 1.11 |
| Misses | 40 s | 1.4, 1.2, 1.4 |

**The ratio to quote is 0.81 to 0.91, and no window above reaches the target of a half.** Five seconds flatter Redis. Ten flatter us, and [the earlier 0.71 to 0.83](homes-in-turn-with-325c1a76.md) came from that window.

**With the workers counted, Keelring still costs more than Redis.** It saves 0.5 to 0.9 cores in the background and the servers, but its workers take 9.6 to 10.2 cores against 7.7 to 8.4.
Only ours go through C's handles. We did not measure how much of the gap that explains.

## dd192ca6 alone

This commit also has [the spread reclaims](../560-a-storm-of-reclaims.md) and [clients that stay at home](../561-a-client-stays-at-home.md). The processors waited for their host for 4, 8 and 7 s.
Three workloads have fewer threads, to stay under the limit of 32,768 process ids.

    scripts/workloads large single --via c --seconds 4 --set warm_up_s=3
    scripts/workloads flat-out --via c --seconds 4
    scripts/workloads bursts --via c --seconds 8
    scripts/workloads lost-rack --via c --seconds 20 --set clients.threads=46
    scripts/workloads churn many-servers --via c --seconds 5 --set clients.threads=44
    scripts/workloads wide --via c --seconds 4 --set warm_up_s=3 --set pool.servers=32 --set pool.pages_per_server=8388608

**The two columns were not run in turn.** [Those of 3e9c2582](homes-in-turn-with-325c1a76.md) are from another such machine, and only `bursts` had the same command. Bold figures look worse.

| Workload | Figure | 3e9c2582, earlier | dd192ca6 |
|---|---|---|---|
| `many-servers` | missed, % | | 0.031, 0.035, 0.033 |
| `wide` on 32 | missed, % | 0.10, 0.099, 0.098 | 0.072, 0.075, 0.075 |
| | reserves, % | at most 3.4 | **3.8, 3.6, 3.7** |
| `lost-rack` | missed, % | 0.052, 0.046, 0.040 | 0.030, 0.031, 0.033 |
| `churn` | missed, % | 0.076, 0.072 | 0.056, 0.057, 0.056 |
| | by the worst client, % | 0.54, 0.73 | **2.0, 2.0, 2.0** |
| | longest `connect`; `close`, ms | 130; 15 | 109, 111, 137; 9, 14, **130** |
| `bursts` | missed, % | 0.057, 0.10, 0.062 | **0.59, 0.14**, 0.058 |
| | refused, % | 0.001, 0.042, 0.004 | **0.54, 0.087**, 0.008 |
| | missed by the worst client, % | 0.22, 5.9, 1.1 | **13, 7.0**, 3.0 |
| `single` | missed, % | 0.88, 0.87, 1.1 | 0.82, 0.76, 0.88 |
| | p99, us | 6.1, 6.4, 32 | 6.4, 5.4, 6.7 |
| `large` | missed, % | 0.29, 0.35, 0.29 | **0.41**, 0.26, 0.25 |
| | by the worst client, % | 3.8, 3.8, 5.6 | **6.7, 5.9, 9.5** |
| | background's cores | 3.9, 4.2, 3.9 | **4.9, 4.3, 4.4** |
| `flat-out` | M pages/s | 64.6, 64.2, 64.6 | 63.1, 63.6, 66.8 |

- **`bursts` may have regressed.** Its refusals scatter by a factor of 40 or more within each commit, so only runs in turn can tell. We did not look for a cause.
- The worst client counts however few its grabs were. We did not keep the figure for those with 1,000, which the target names.
- These runs do not confirm the gains in `large` and `flat-out` that [573](../573-what-the-main-job-still-misses.md) saw in one turn.
- `wide`'s reserves are the price of [the cushion](../571-the-lists-beyond-two-a-visit.md).
- In `lost-rack`, a silent server's pages were handed out for at most 0.49 s, and 1,166 to 1,221 transfers failed.
- Only `bursts` had refusals. Everywhere, 98 to 100% of the returns passed the ring. On 32 servers a client had 8 to 14 connections, and the busiest server 1.1 times the mean load.

| dd192ca6 | Missed in the worst second, % | Late, % | Background's cores | Servers' cores | All cores |
|---|---|---|---|---|---|
| `many-servers` | 0.032, 0.036, 0.033 | 0 | 2.6, 2.7, 2.7 | 1.5 | 14 |
| `wide` on 32 | 0.072, 0.077, 0.077 | 0.05, 0.007, 0.013 | 7.2, 6.9, 7.1 | 3.7, 3.7, 3.8 | 22, 21, 23 |
| `lost-rack` | 0.044, 0.040, 0.043 | 0.011, 0.008, 0.021 | 3.2, 2.8, 2.8 | 1.5 | 13 |
| `churn` | 0.060, 0.062, 0.060 | 0 | 3.2 | 2.5 | 16 |
| `bursts` | 3.3, 0.73, 0.12 | 17, 15, 14 | 5.2, 4.7, 4.7 | 1.9, 2.0, 2.0 | 19, 17, 17 |
| `single` | 0.90, 0.80, 1.0 | 0 | 1.3, 1.3, 1.4 | 0.70, 0.73, 0.70 | 14 |
| `large` | 0.61, 0.39, 0.30 | 0 | 4.9, 4.3, 4.4 | 1.4 | 12, 10, 10 |
| `flat-out` | 0.003, 0.005, 0.004 | 0 | 4.4, 4.5, 4.5 | 1.5, 1.4, 1.5 | 21 |
