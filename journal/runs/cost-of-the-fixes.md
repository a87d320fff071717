# What the fixes since e47feb22 cost

Old and new ran in turn, three times each, on a virtual EPYC with 32 cores.

    target/release/keelring-lab parcels --copies
    scripts/workloads tidewell --via c --seconds 12

| `tidewell`, at 25.5 M pages a second | e47feb22 | 5c3a7689 |
|---|---|---|
| p99 in us | 1.9, 1.9, 1.9 | 1.8, 1.8, 2.0 |
| Missed, in percent | 0.035, 0.038, 0.037 | 0.033, 0.032, 0.045 |
| Late, in percent | 0, 0, 0 | 0, 0, 0.65 |
| Background cores | 3.0, 2.9, 2.9 | 2.8, 2.7, 3.9 |

In the last run the virtual cores waited 161 s for their host, and in the others at most 30 s.

| Median for one copy, in ms | e47feb22 | 5c3a7689 |
|---|---|---|
| Put of 64 KiB | 0.36, 0.35, 0.36 | 0.39, 0.41, 0.39 |
| The same with two copies | 0.68, 0.69, 0.71 | 0.89, 0.86, 0.89 |
| Read of 64 KiB | 0.16, 0.16, 0.19 | 0.19, 0.20, 0.22 |
| Free of 1 MiB | 0.45, 0.46, 0.48 | 0.88, 0.91, 0.90 |
| Put of 8 MiB | 3.7, 4.0, 4.9 | 6.0, 9.4, 5.2 |
| Put of 64 MiB | 16.0, 18.3, 19.4 | 25.5, 26.0, 27.3 |
| Read of 64 MiB | 15.2, 16.5, 17.0 | 22.7, 22.8, 20.1 |
| Free of 64 MiB | 2.6, 2.7, 2.8 | 4.3, 4.8, 4.5 |

In one new run, healthy reads had a p99 of 19 ms, and not 0.4 ms. Nobody has traced that.

The parcels were timed again in the same way after the last fixes. That run's figures for `tidewell` were not kept.

| Median for one copy, in ms | e47feb22 | fd4d00dd |
|---|---|---|
| Put of 64 KiB | 0.35, 0.36, 0.43 | 0.36, 0.38, 0.40 |
| Read of 64 KiB | 0.17, 0.20, 0.22 | 0.17, 0.18, 0.21 |
| Free of 1 MiB | 0.44, 0.42, 0.53 | 0.85, 0.84, 0.99 |
| Put of 8 MiB | 4.1, 4.1, 4.8 | 4.7, 7.0, 7.8 |
| Put of 64 MiB | 20.0, 18.9, 20.8 | 24.9, 22.9, 28.3 |
| Read of 64 MiB | 17.2, 18.4, 19.9 | 22.2, 20.6, 23.8 |
