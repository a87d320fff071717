# The timer and the rotation on 32 machines

These runs belong to decisions [211](../211-a-timer-starts-the-refill.md) and [214](../214-a-shortage-that-flickers.md). The machines and the commands are those of [the earlier runs](window-on-32-machines.md).
The runs are in the order in which we made them, and none is left out. Shares are in percent.

The "draft" is 27242c9 without the changes of db827aa and 30978d1. All builds were made without link-time optimisation.
No run broke a promise that it could check, but we ran no final drain, so `lost`, `false_empty`, `late_return` and `guessed` were not checked.
Most runs of the peak, `bursts`, `scarce` and `wide` are shorter than their files say.

| Build | Workload | Seconds | M pages/s | Misses | Refused | Worst second | Worst client | Late | Reserves | Ring | Background cores |
|---|---|---|---|---|---|---|---|---|---|---|---|
| draft | tidewell | 60 | 25.5 | 0.038 | 0.000 | 0.04 | 0.08 | 0.00 | 2.4 | 100.0 | 5.5 |
| draft | step | 10 | 25.5 | 0.043 | 0.000 | 0.07 | 0.09 | 0.00 | 2.5 | 99.9 | 6.3 |
| draft | bursts | 60 | 25.5 | 0.054 | 0.009 | 0.16 | 0.82 | 0.11 | 3.0 | 100.0 | 6.3 |
| draft | stages | 12 | 25.5 | 0.048 | 0.000 | 0.05 | 0.09 | 0.01 | 2.9 | 99.9 | 7.0 |
| draft | hot | 10 | 25.5 | 0.045 | 0.000 | 0.05 | 0.15 | 0.00 | 2.8 | 94.6 | 6.7 |
| a41b433 | tidewell | 10 | 25.5 | 0.038 | 0.000 | 0.04 | 0.10 | 0.00 | 2.8 | - | 6.0 |
| draft | crashes | 12 | 25.1 | 0.040 | 0.000 | 0.05 | 0.10 | 0.00 | 2.5 | 99.6 | 5.6 |
| draft | large | 60 | 25.4 | 0.658 | 0.195 | 28.90 | 3.55 | 1.13 | 4.5 | 86.6 | 7.6 |
| draft | scarce | 20 | 25.5 | 0.050 | 0.000 | 0.05 | 0.11 | 0.00 | 1.0 | 2.1 | 3.4 |
| draft | wide | 20 | 25.5 | 0.106 | 0.000 | 0.11 | 0.82 | 0.43 | 3.6 | 8.8 | 21.5 |
| draft | overload | 12 | 79.9 | 4.849 | 4.692 | 8.54 | 30.54 | 7.49 | 4.5 | 48.4 | 8.8 |
| nothing | tidewell | 10 | 25.5 | 0.006 | 0.000 | 0.01 | 0.03 | 0.00 | 0.0 | - | 0.0 |
| draft | tidewell | 20 | 25.7 | 0.053 | 0.008 | 0.31 | 1.52 | 1.31 | 3.7 | 97.8 | 5.8 |
| draft | step | 10 | 25.5 | 0.043 | 0.000 | 0.05 | 0.11 | 0.00 | 2.5 | 99.4 | 6.2 |
| draft | bursts | 20 | 25.5 | 0.060 | 0.009 | 0.10 | 1.04 | 0.21 | 3.0 | 100.0 | 6.9 |
| draft | stages | 12 | 25.5 | 0.050 | 0.000 | 0.06 | 0.13 | 0.01 | 2.9 | 99.8 | 7.8 |
| draft | hot | 10 | 25.5 | 0.049 | 0.000 | 0.05 | 0.17 | 0.00 | 2.8 | 91.0 | 7.2 |
| a41b433 | tidewell | 10 | 25.5 | 0.041 | 0.000 | 0.04 | 0.13 | 0.00 | 2.8 | - | 6.7 |
| draft | crashes | 12 | 25.1 | 0.044 | 0.000 | 0.05 | 0.11 | 0.02 | 2.5 | 99.4 | 6.0 |
| draft | large | 60 | 25.5 | 0.153 | 0.000 | 0.39 | 2.13 | 0.00 | 3.3 | 88.4 | 7.8 |
| draft | scarce | 10 | 25.5 | 0.048 | 0.000 | 0.05 | 0.15 | 0.00 | 1.0 | 2.2 | 3.4 |
| draft | wide | 10 | 25.5 | 0.122 | 0.000 | 0.12 | 0.29 | 0.27 | 3.8 | 21.8 | 25.2 |
| draft | tidewell | 20 | 25.5 | 0.043 | 0.000 | 0.05 | 0.09 | 0.00 | 2.3 | 99.9 | 5.9 |
| draft | step | 10 | 25.5 | 0.048 | 0.000 | 0.06 | 0.16 | 0.02 | 3.1 | 96.0 | 7.2 |
| draft | bursts | 20 | 24.8 | 2.845 | 2.767 | 7.20 | 10.43 | 0.55 | 3.6 | 95.1 | 10.8 |
| draft | stages | 12 | 25.5 | 0.072 | 0.020 | 0.22 | 1.91 | 0.02 | 3.0 | 98.3 | 8.1 |
| draft | hot | 10 | 25.5 | 0.046 | 0.000 | 0.05 | 0.16 | 0.00 | 2.8 | 94.8 | 6.7 |
| a41b433 | tidewell | 10 | 25.5 | 0.039 | 0.000 | 0.04 | 0.10 | 0.00 | 2.8 | - | 6.2 |
| draft | crashes | 12 | 25.1 | 0.044 | 0.000 | 0.05 | 0.15 | 0.01 | 2.4 | 99.6 | 5.8 |
| draft | large | 60 | 25.5 | 0.080 | 0.000 | 0.21 | 1.71 | 0.01 | 3.4 | 87.2 | 7.6 |
| draft | scarce | 10 | 25.5 | 0.053 | 0.000 | 0.06 | 0.16 | 0.00 | 1.0 | 2.1 | 3.5 |
| draft | wide | 10 | 25.5 | 0.145 | 0.005 | 0.15 | 6.77 | 1.01 | 3.6 | 20.7 | 21.2 |
| f9de0d2 | dry | 10 | 11.6 | 41.683 | 13.769 | 56.27 | 89.70 | 39.47 | 1.7 | 60.3 | 6.5 |
| 029d715 | dry | 10 | 12.6 | 47.675 | 47.627 | 99.96 | 55.49 | 0.07 | 2.3 | 72.5 | 12.4 |
| a41b433 | dry | 10 | 12.8 | 44.243 | 44.203 | 100.00 | 50.93 | 0.17 | 2.6 | - | 7.7 |
| f9de0d2 | dry | 10 | 12.5 | 48.263 | 48.049 | 99.95 | 60.38 | 7.89 | 3.2 | 66.5 | 13.4 |
| 029d715 | dry | 10 | 12.6 | 47.957 | 47.914 | 99.95 | 56.03 | 0.06 | 2.3 | 70.2 | 11.6 |
| f9de0d2 | tidewell, lossy server | 40 | 22.7 | 0.665 | 0.007 | 22.60 | 3.46 | 2.68 | 3.4 | 92.4 | 9.1 |
| f9de0d2 | tidewell, lossy server | 40 | 23.9 | 0.058 | 0.000 | 0.08 | 0.29 | 0.11 | 3.4 | 97.5 | 9.0 |
| f9de0d2 | tidewell, lossy server | 40 | 23.9 | 0.054 | 0.000 | 0.07 | 0.44 | 0.10 | 3.4 | 97.2 | 9.0 |
| f9de0d2 | bursts | 12 | 23.9 | 0.053 | 0.003 | 0.06 | 0.18 | 0.14 | 2.9 | 100.0 | 6.7 |

The last four runs have the records of only 30 machines, because two machines were lost before we had merged them.

**Four runs were bad.** In the third run of `bursts`, the host of one server stole 72% as much processor time as that server used, against at most 25% in the first run.
The first run of `large`, the first run beside the lossy server, and the second run of the peak each had a second in which many grabs began late. We did not find out why.

In `overload`, the fleet got 102 M pages/s with 0.075% of misses. The ring carried at most 54 M of those, and reuse the rest.
