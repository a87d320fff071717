# Speed since 80dc559a

Each series took turns with 80dc559a on a quiet virtual EPYC of 32 cores, through C. A cell has three runs in order, each at a seed of its own. `near-skew+on-32` ran at 95% held, beside `full-32+on-128`, on eight cores each.

The final code's grab is that of the first series. That series also had [a change of priority](../bug-background-threads-starved-the-workers.md), which acts only on a saturated machine, and which we took back.
The second series lacks that, and had [another rule for remnants](../1421-a-fast-grab-moves-on.md#remnants), which we also took back. The third series is of the final code.

## The fixes alone: 6a82d6e7, at seeds 1441 to 1443

| | 80dc559a | 6a82d6e7 |
|---|---|---|
| `main-job`: missed, % | 3.6, 2.6, 3.0 | 3.6, 2.6, 3.0 |
| `scarce`: missed, % | 0.14, 0.13, 0.12 | 0.11, 0.13, 0.12 |

## The first series: 9e5f6f7d, at seeds 1451 to 1453

The host took 46 s from the new code's third run.

| | 80dc559a | 9e5f6f7d |
|---|---|---|
| `main-job`: missed, % | 2.59, 3.12, 2.88 | 2.59, 2.97, 2.89 |
| Its worst second beside a sick server: late, % | 0.2, 14.4, 0.1 | 0.3, 0.8, 0 |
| Its returns through the ring, % | 50, 47, 46 | 49, 47, 46 |
| `tidewell`: missed, % | 0.031, 0.031, 0.029 | 0.024, 0.024, 0.024 |
| Its woken grab: median, us | 2.9, 2.9, 2.9 | 1.5, 1.5, 1.6 |
| Its background's cores | 2.9, 2.7, 2.6 | 2.9, 2.7, 2.8 |
| `single`: missed, % | 1.12, 1.06, 1.09 | 0.65, 0.68, 0.98 |
| Its median; its p99, us | 1.7, 1.6, 1.7; 31, 23, 26 | 1.2, 1.2, 1.3; 3.3, 3.5, 6.1 |
| `near-skew+on-32`: missed, % | 0.052, 0.047, 0.047 | 0.020, 0.020, 0.020 |
| Its round trips a second | 88, 88, 81 | **98, 108, 90** |
| Its returns through the ring, % | 11, 10, 8.7 | 10, 13, 8.6 |

## The second series: e1f0afde, at seeds 1452, 1469 and 1486

| | 80dc559a | e1f0afde |
|---|---|---|
| `main-job`: missed, % (the perfect allocator: 2.54, 4.09, 2.14) | 2.92, 4.81, 2.69 | **3.04**, 4.75, 2.57 |
| Its worst second beside a sick server: late, % | 5.8, under 0.3, 10.0 | 0.8, under 0.3, 0.4 |
| Its worst second of the overload: late, % | 0.1, 0.7, 0 | **1.6, 6.6, 0.3** |
| `tidewell`: missed, % | 0.028, 0.030, 0.039 | 0.023, 0.028, 0.025 |
| The same through Rust | 0.025, 0.025, 0.026 | 0.022, 0.025, 0.021 |
| `single`: p99, us | 24, 14, 10 | 3.7, 4.4, 3.1 |
| `flat-out`: million pages a second | 75, 85, 86 | **73, 77, 82** |
| `near-skew+on-32`: missed, % | 0.053, 0.043, 0.038 | 0.020, 0.021, 0.017 |
| `full-32+on-128`: round trips a second | 362, 313, 303 | 317, 295, 306 |
| Its longest refusal, s | 3.6, 1.8, 1.7 | 1.8, 2.1, 1.9 |
| Its background's cores in the shortage, over those of its first second | about 4 | about 4 |

- **The main job's misses have not moved.** Late grabs beside a sick server became refusals, since the healthy rings really are empty.
- More grabs begin late in the overload itself, in both series. They would have been refused otherwise, so that second's misses are level. We did not trace it.
- `flat-out` is 2 to 9% slower, which we did not trace. A reserve's cell has grown from 8 bytes to 12.
- [Spaced polls](../1403-a-waiter-with-many-lenders.md) save at most an eighth of the round trips here. That is within the old code's range in two runs of three.

## The third series: b34a126f, at seeds 1501 to 1503

| | 80dc559a | b34a126f |
|---|---|---|
| `main-job`: missed, % | 4.30, 2.69, 2.27 | **4.36**, 2.53, 2.25 |
| Its worst second beside a sick server: late, % | 0.6, 0.2, 0.1 | 0.2, 0.3, 0.3 |
| Its worst later second: late, % | 1.2, 6.6, 0.3 | 6.7, 0.1, 0.1 |
| `tidewell`: missed, % | 0.029, 0.036, 0.031 | 0.025, 0.026, 0.023 |
| Its woken grab: median, us | 2.8, 2.9, 2.8 | 1.5, 1.5, 1.5 |
| Its background's cores | 2.9, 2.9, 2.7 | **3.1, 3.1, 2.9** |
| `single`: missed, %; p99, us | 1.02, 1.01, 1.04; 23, 13, 17 | 0.75, 0.73, 0.78; 3.6, 3.5, 3.8 |
| `near-skew+on-32`: missed, % | 0.036, 0.034, 0.039 | 0.015, 0.015, 0.015 |
| Its round trips a second | 78, 78, 85 | **84, 98, 91** |
| Its returns through the ring, % | 9.3, 9.6, 12 | 9.2, 11, 11 |

At these seeds the old code had no late second beside a sick server either. It did have one later on, so those of the second series may be chance.
