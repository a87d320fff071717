# What the cells cost on 32 cores

    scripts/workloads tidewell flat-out single --via c --seconds 10

The two commits ran in turn, three times, on an otherwise idle virtual EPYC. No run had a violation. Besides the cells,
d02d8770 has wide server numbers and no witnesses. Dropping the witnesses alone should save a fifth of the background's time at the peak.

| Workload | Figure | 325c1a76 | d02d8770 |
|---|---|---|---|
| `tidewell`, at 25.5 M pages/s | p99, us | 2.4, 2.3, 2.3 | **2.9, 2.8, 2.8** |
| | missed, % | 0.073, 0.065, 0.059 | 0.062, 0.058, 0.061 |
| | background's cores | 7.4, 6.7, 6.3 | 7.1, 6.6, 6.6 |
| | servers' cores | 3.4, 2.8, 2.8 | 2.1, 2.1, 2.0 |
| `flat-out` | M pages/s | 58.3, 65.2, 65.7 | 62.6, 66.0, 67.5 |
| | p99, us | 0.54, 0.46, 0.46 | 0.64, 0.57, 0.51 |
| | background's cores | 5.5, 5.5, 5.6 | **10, 11, 11** |
| | through the ring, % | 100, 100, 100 | 98, 97, 95 |
| `single` | p99, us | 31, 4.6, 4.9 | 5.6, 4.6, 4.9 |
| | missed, % | 1.1, 0.82, 0.84 | 0.94, 0.82, 0.85 |
| | background's cores | 2.5, 2.2, 2.3 | 2.0, 1.9, 1.9 |

`flat-out` needed 11 cores at 5bbbc4c7 too, which is the first commit with cells. In `perf record`, one closure had about 12,500 samples of
the background threads, and the id set had 4,200. That is about 95 ns a page. We take that closure for the one which vacated a returned page's
cell, although its symbol does not say so. Filling the cells and renewing C's words had under 1,500 samples.
