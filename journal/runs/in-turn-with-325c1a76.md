# 3089b597 in turn with 325c1a76

The two commits ran in turn, three times, on an otherwise idle virtual EPYC with 32 cores, 128 GiB and Linux 6.18. Each was built with `cargo build --release`.
There was no warm-up, and 325c1a76 went first. Each cell lists its runs in order. Bold figures are worse in every run than all three of 325c1a76.

## Grabs

    scripts/workloads tidewell touch flat-out --via c --seconds 10
    scripts/workloads tidewell --via c --seconds 10 --set pool.servers=16 --set pool.pages_per_server=16777216

No run had a violation or a measurable share of refusals. The pools were not drained afterwards.

| Workload | Figure | 325c1a76 | 3089b597 |
|---|---|---|---|
| `tidewell`, at 25.5 M pages/s | missed, % | 0.066, 0.058, 0.070 | 0.058, 0.059, 0.057 |
| | p99, us | 2.6, 2.2, 2.4 | 2.7, 2.7, 2.6 |
| | background's cores | 7.8, 6.4, 7.5 | 6.1, 6.0, 5.7 |
| | servers' cores | 3.6, 2.7, 3.2 | 2.1, 2.1, 2.1 |
| | through the ring, % | 100, 100, 100 | 100, 100, 100 |
| `touch` | M pages/s | 21.3, 22.5, 25.5 | 25.5, 25.5, 25.9 |
| | missed, % | 16, 12, 0.051 | 0.051, 0.054, 0.59 |
| | missed in the worst second, % | 20, 18, 0.052 | 0.052, 0.056, 5.0 |
| | begun late, % | 62, 48, 0 | 0, 0.001, 5.9 |
| | p99, us | 2.2, 2.0, 2.3 | **2.8, 2.9, 2.7** |
| | median transfer, ms | 159, 113, 0.24 | 0.23, 0.44, 0.30 |
| | background's and transfers' cores | 15, 15, 9.6 | 9.7, 10, 11 |
| | servers' cores | 5.4, 5.5, 5.0 | 4.4, 4.6, 4.6 |
| | through the ring, % | 96, 88, 100 | 100, 100, 100 |
| `flat-out` | M pages/s | 62.1, 63.8, 64.2 | 63.5, 59.8, 62.9 |
| | p99, us | 0.46, 0.46, 0.46 | **0.57, 0.67, 0.57** |
| | background's cores | 5.5, 5.6, 5.5 | **8.0, 7.8, 8.0** |
| | servers' cores | 2.3, 2.3, 2.3 | 1.9, 1.9, 1.9 |
| | through the ring, % | 100, 100, 100 | 100, 100, 100 |
| `tidewell` on 16 servers | M pages/s | 18.5, 20.4, 22.7 | 18.8, 17.5, 21.0 |
| | missed, % | 26, 19, 10 | 25, 31, 16 |
| | begun late, % | 92, 91, 87 | 92, 93, 90 |
| | p99, us | 2.2, 2.2, 2.0 | **2.4, 2.7, 2.4** |
| | background's cores | 19, 19, 18 | 20, 19, 19 |
| | servers' cores | 4.6, 4.4, 4.4 | 4.6, 4.6, 4.5 |
| | reserves, % of the pool | 4.9, 5.2, 4.9 | 5.2, 5.2, 5.5 |
| | through the ring, % | 26, 24, 24 | 30, 31, 31 |

The peak costs a fifth less in the background, and a third less on the servers. But the median p99 rose by 9% to 27% in the four workloads.

`flat-out` needs 45% more background time for the same rate. That is down from [the 10 or 11 cores of the first cells](cells-on-32-cores.md). We took no profile here.

`touch` tipped over in two runs of 325c1a76 and in none of 3089b597, whose third run still missed the target of 0.1%. Three runs do not show that it is cured.

On 16 servers, both commits use all 32 cores and fall behind. The median share of misses rose from 19% to 25%, but the ranges overlap.

**`wide` has no figures.** It came last, and our limit of 160 s for a turn interrupted it in all six. We had expected 16 s for a run of `tidewell` with its set-up, and it took 27 to 37 s.

## Transfers

    keelring-lab data --systems keelring,sockets --rounds 3 --seconds 0.5 --cases 4KiB-x16,256KiB-x1,256KiB-x8 --json

This ran after the first `tidewell` of each turn. Each figure is from the medians of its three rounds.

| Case | 325c1a76, GB/s | 3089b597, GB/s | Ratio of medians | 325c1a76, share of plain sockets | 3089b597, share of plain sockets |
|---|---|---|---|---|---|
| Writes of 4 KiB, 16 threads | 0.498, 0.539, 0.464 | 0.518, 0.532, 0.538 | 1.07 | 0.91, 0.91, 0.83 | 0.88, 0.88, 0.90 |
| Reads of 4 KiB, 16 threads | 0.488, 0.522, 0.503 | 0.484, 0.519, 0.506 | 1.01 | 0.82, 0.77, 0.83 | 0.74, 0.75, 0.77 |
| Writes of 256 KiB, one thread | 1.43, 1.76, 1.73 | 1.88, 1.79, 1.74 | 1.03 | 1.00, 1.18, 1.09 | 1.16, 1.17, 1.18 |
| Reads of 256 KiB, one thread | 1.38, 1.31, 1.25 | 1.28, 1.18, 1.49 | 0.98 | 0.76, 0.66, 0.62 | 0.65, 0.53, 0.71 |
| Writes of 256 KiB, eight threads | 8.04, 9.20, 8.80 | 8.46, 8.46, 8.00 | 0.96 | 0.93, 0.97, 0.96 | 0.94, 0.90, 0.83 |
| Reads of 256 KiB, eight threads | 7.10, 7.95, 7.87 | 7.76, 8.28, 7.94 | 1.01 | 0.70, 0.70, 0.69 | 0.70, 0.72, 0.68 |

These are the first timings of [the shared window](../341-one-window-for-all-transfers.md). No median in GB/s lies below the range of 325c1a76's runs.
As shares of plain sockets, two medians do: small reads fell from 0.82 to 0.75, and large writes by eight threads from 0.96 to 0.90.
Plain sockets were themselves faster beside the small reads of 3089b597. So the window may cost a few percent with many threads, which these runs cannot settle.
