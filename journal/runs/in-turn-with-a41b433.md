# In turn with a41b433

Commits a41b433 and ab89105 ran in turn, three times each, on a quiet virtual machine with 32 cores of an AMD EPYC. Each commit used its own lab.
The cells list every run in order, and a ratio compares the medians. No run reported a violation, but the runs had no drain, so they did not check for lost pages.

    cargo build --release -p keelring-cli -p keelring-ffi -p keelring-lab

The host was busiest during the first run of a41b433. The machine's cores then waited 57 s for the host in all, against 3 to 18 s in the other runs.

## The peak

    keelring-lab bench workloads/tidewell.toml --via c --seconds 10 --set warm_up_s=5 --set drain=false --json

| | a41b433 | ab89105 | Ratio |
|---|---|---|---|
| Million pages a second | 25.6, 25.5, 25.5 | 25.5, 25.5, 25.5 | |
| Misses, % | 0.058, 0.055, 0.056 | 0.054, 0.058, 0.057 | |
| The p99, us | 3.1, 2.7, 2.7 | 2.4, 2.6, 2.6 | |
| Background cores | 6.28, 4.70, 4.77 | 4.40, 4.58, 4.75 | **0.96** |
| The nodes' cores | 2.77, 2.25, 2.29 | 2.02, 2.13, 2.22 | 0.93 |
| Returns through the ring, % | 99.2, 99.8, 99.9 | 100, 100, 100 | |
| Reserves, % | 3.1, 2.8, 2.9 | 2.4, 2.4, 2.4 | |

**The background threads miss their aim of 0.75, and these runs do not repeat the 0.82 of [decision 235](../235-a-busy-client-visits-its-servers-in-rotation.md).** The two ranges overlap.
The new code costs what it cost in that decision's runs, but a41b433 is cheaper here than its 5.5 to 5.8 cores there. We do not know whether the machine or later commits explain the ratio.

The same command with `--via redis` did not run, because the machine had no `redis-server`.

## One page a wake-up

    keelring-lab bench workloads/single.toml --via c --seconds 4 --set warm_up_s=2 --set drain=false --json

| | a41b433 | ab89105 | Ratio |
|---|---|---|---|
| The median, us | 2.7, 2.7, 2.3 | 1.5, 1.5, 1.5 | 0.57 |
| The p99, us | 49, 47, 39 | **33, 31, 29** | 0.65 |
| Misses, % | 1.80, 1.71, 1.39 | 1.12, 1.09, 1.07 | |

The aim is a p99 of 12 us.

## A scattered return

    PAGES=8000000 scripts/c-bench 'aged 48 4 340000 1 2.5e7'

| | a41b433 | ab89105 | Ratio |
|---|---|---|---|
| A return, ns | 182, 168, 166 | 97, 101, 101 | **0.60** |
| A grab, ns | 38, 34, 34 | 34, 37, 36 | 1.06 |
| A process's memory, MiB | 23.7, 23.6, 24.0 | 33.9, 34.1, 34.3 | **1.44** |

The aim for a return is 0.5.

## Transfers

    keelring-lab data --systems keelring,sockets --rounds 3 --seconds 0.3 --cases 4KiB-x1,4KiB-x16,256KiB-x1,256KiB-x8

| Case | a41b433, GB/s | ab89105, GB/s | Ratio | a41b433, share of plain sockets | ab89105, share of plain sockets |
|---|---|---|---|---|---|
| Writes of 4 KiB, one thread | 0.085, 0.086, 0.085 | 0.083, 0.087, 0.084 | 0.99 | 1.57, 1.53, 1.38 | 1.41, 1.53, 1.36 |
| Reads of 4 KiB, one thread | 0.070, 0.066, 0.069 | 0.066, 0.066, 0.073 | 0.96 | 0.86, 1.01, 0.80 | 0.82, 0.94, 1.05 |
| Writes of 4 KiB, 16 threads | 0.550, 0.575, 0.607 | 0.554, 0.586, 0.565 | 0.98 | 0.99, 1.01, 1.02 | 0.99, 1.01, 1.00 |
| Reads of 4 KiB, 16 threads | 0.499, 0.520, 0.537 | 0.501, 0.498, 0.514 | 0.96 | 0.80, 0.77, 0.78 | 0.78, 0.75, 0.81 |
| Writes of 256 KiB, one thread | 1.8, 1.7, 1.9 | 1.9, 1.6, 1.9 | 1.06 | 1.35, 1.07, 1.29 | 1.29, 1.08, 1.31 |
| Reads of 256 KiB, one thread | 1.0, 1.1, 1.1 | 1.2, 1.2, 1.3 | 1.09 | 0.56, 0.59, 0.58 | **0.60, 0.67, 0.65** |
| Writes of 256 KiB, eight threads | 8.3, 8.4, 8.9 | 8.3, 8.6, 8.3 | 0.99 | 1.02, 0.99, 0.97 | 0.90, 1.00, 0.96 |
| Reads of 256 KiB, eight threads | 6.7, 6.6, 7.5 | 7.7, 7.7, 6.5 | 1.15 | 0.66, 0.64, 0.71 | **0.74, 0.76, 0.64** |

No median in GB/s lies below the range of a41b433's runs. Reads of 256 KiB still miss their aim of 0.85 of plain sockets.

## A dry pool

    keelring-lab bench workloads/dry.toml --via c --seconds 10 --set drain=false --json

Every grab has the default deadline. The aim is that 99.9% of them are answered within 1 ms.

| | a41b433 | ab89105 |
|---|---|---|
| The p99.9 of all grabs, ms | 0.041, 0.039, 0.041 | **21**, 0.11, **5.2** |
| The p99.9 of refusals, ms | 0.057, 0.055, 0.057 | **24, 7.1, 13** |
| The p99 of all grabs, us | 2.8, 2.9, 2.8 | 2.8, 2.4, 2.6 |
| Refused, % | 45.5, 45.5, 45.6 | 49.1, 49.4, 49.4 |
| Million pages a second | 12.8, 12.8, 12.8 | 12.6, 12.5, 12.6 |
| Background cores | 5.3, 5.5, 5.2 | **7.7, 8.1, 8.2** |
| The nodes' cores | 2.5, 2.6, 2.4 | 3.0, 3.3, 3.3 |
| Returns through the ring, % | 44, 44, 44 | 73, 84, 80 |

**This is a regression: a41b433 meets the aim, and ab89105 misses it.** [Decision 214](../214-a-shortage-that-flickers.md) has the cause and the fix.
