# The refill policy on 32 machines

These runs belong to [decision 175](../175-one-window.md). Each had 32 virtual client machines of 4 cores and four servers of 8, about 2 ms apart, through C and without privileges.
Shares are in percent. No run broke a promise that it could check, but we ran no final drain and declared no faults, so `lost`, `false_empty`, `late_return` and `guessed` were not checked.

    keelring-lab bench share workloads/NAME.toml --via c --seconds N --pool pool.toml --start-at T --machine M --machines 32 --record M.gz
    keelring-lab bench merge --json *.gz

`hot` also had `--spread`. Most runs are shorter than their workload file says. The lossy server had 100 to 150 ms of delay and 5% loss for 20 s.

Three runs are left out: we stopped two runs of `touch-step` ourselves, and one run of a41b433 never got going, for a reason that we did not look into. An earlier set of runs is left out too, because it began to measure while the fleet was filling.

The clients of the last set logged no broken session while they filled or closed. `merge` still inferred a few cuts in most runs, about 400 in `wide` and 168 in `touch-step`. In two runs that we looked at, a probe was late for one server while the fleet filled or closed.

## The first set of machines

The draft is an uncommitted forerunner of 74399f5. It lacks the bound on a commit's size and the new transfers.

| Build | Workload | Seconds | M pages/s | Misses | Refused | Worst second | Worst client | Late | Reserves | Ring | Background cores |
|---|---|---|---|---|---|---|---|---|---|---|---|
| draft | bursts | 12 | 25.5 | 0.056 | 0.006 | 0.065 | 0.229 | 0.181 | 3.0 | 100.0 | 5.7 |
| draft, short slice | bursts | 12 | 25.5 | 0.081 | 0.025 | 0.169 | 3.835 | 0.158 | 3.0 | 99.9 | 6.0 |
| draft, short slice, tickets ahead | bursts | 12 | 25.5 | 0.096 | 0.036 | 0.300 | 4.127 | 0.181 | 3.0 | 100.0 | 6.0 |
| draft, short slice | large | 8 | 25.4 | 0.295 | 0.000 | 0.389 | 18.182 | 0.000 | 3.3 | 86.9 | 7.5 |
| draft, short slice | stages | 6 | 25.5 | 0.063 | 0.000 | 0.068 | 0.169 | 0.016 | 2.8 | 99.8 | 6.1 |
| draft, short slice | tidewell | 6 | 25.5 | 0.068 | 0.000 | 0.069 | 0.165 | 0.000 | 2.2 | 99.3 | 7.1 |
| nothing | tidewell | 6 | 25.5 | 0.005 | 0.000 | 0.005 | 0.023 | 0.000 | 0.0 | - | 0.0 |
| draft, short slice | overload | 9 | 95.1 | 8.065 | 7.396 | 14.452 | 34.871 | 17.880 | 3.6 | 45.2 | 10.9 |
| draft, short slice, tickets ahead | overload | 9 | 96.6 | 6.598 | 6.083 | 10.976 | 31.042 | 16.551 | 3.6 | 42.3 | 10.6 |
| draft | hot | 9 | 25.5 | 0.054 | 0.000 | 0.057 | 0.212 | 0.000 | 2.7 | 96.2 | 5.6 |
| draft | scarce | 6 | 25.5 | 0.110 | 0.000 | 0.112 | 0.258 | 0.000 | 0.9 | 1.9 | 2.8 |
| draft | wide | 6 | 25.5 | 0.173 | 0.000 | 0.195 | 0.275 | 0.206 | 3.4 | 20.8 | 17.7 |
| draft | step | 5 | 25.5 | 0.067 | 0.000 | 0.075 | 0.166 | 0.000 | 2.4 | 99.9 | 7.0 |
| draft | crashes | 12 | 25.1 | 0.063 | 0.000 | 0.068 | 0.162 | 0.001 | 2.2 | 99.6 | 6.3 |
| draft | large | 8 | 25.4 | 0.050 | 0.000 | 0.115 | 2.941 | 0.000 | 3.3 | 88.1 | 7.1 |
| nothing | large | 8 | 25.3 | 0.000 | 0.000 | 0.000 | 0.000 | 0.000 | 0.0 | - | 0.0 |
| draft | bursts | 12 | 25.5 | 0.057 | 0.006 | 0.070 | 0.180 | 0.159 | 3.0 | 100.0 | 5.7 |
| nothing | bursts | 12 | 25.5 | 0.005 | 0.000 | 0.006 | 0.023 | 0.000 | 0.0 | - | 0.0 |
| a41b433 | bursts | 12 | 25.3 | 0.835 | 0.762 | 2.115 | 7.584 | 0.766 | 3.2 | - | 7.0 |
| a41b433 | large | 8 | 25.2 | 1.077 | 0.448 | 1.240 | 14.286 | 0.000 | 3.3 | - | 6.8 |
| a41b433 | overload | 9 | 54.9 | 46.726 | 46.649 | 67.947 | 58.760 | 5.015 | 4.3 | - | 12.6 |
| draft | overload | 9 | 95.2 | 8.042 | 7.833 | 13.660 | 35.251 | 9.283 | 4.1 | 44.3 | 10.1 |

## The second set

The hosts stole 12 to 53% as much processor time as the servers used. "Hedged" asks a second server when a refill is late.

| Build | Workload | Seconds | M pages/s | Misses | Refused | Worst second | Worst client | Late | Reserves | Ring | Background cores |
|---|---|---|---|---|---|---|---|---|---|---|---|
| e7fb699 | tidewell | 6 | 25.5 | 0.061 | 0.000 | 0.062 | 0.201 | 0.000 | 2.4 | 99.9 | 7.6 |
| e7fb699 | bursts | 12 | 25.5 | 0.184 | 0.101 | 0.310 | 3.931 | 0.415 | 2.9 | 100.0 | 7.5 |
| e7fb699 | stages | 6 | 25.5 | 0.209 | 0.139 | 0.414 | 4.568 | 0.031 | 2.8 | 99.6 | 8.3 |
| e7fb699 | overload | 5 | 58.6 | 0.091 | 0.010 | 0.121 | 3.651 | 0.047 | 2.5 | 70.2 | 10.2 |
| e45c0ac | tidewell | 6 | 25.5 | 0.073 | 0.000 | 0.074 | 0.192 | 0.000 | 2.1 | 99.8 | 7.9 |
| e45c0ac | overload | 5 | 58.7 | 0.086 | 0.000 | 0.097 | 0.207 | 0.047 | 3.4 | 68.9 | 11.9 |
| a41b433 | tidewell | 6 | 25.5 | 0.046 | 0.000 | 0.048 | 0.175 | 0.000 | 2.8 | - | 7.0 |
| e45c0ac | tidewell, lossy server | 40 | 25.5 | 0.078 | 0.000 | 0.104 | 0.336 | 0.151 | 3.6 | 94.3 | 9.6 |
| a41b433 | tidewell, lossy server | 40 | 25.2 | 1.258 | 1.197 | 8.516 | 5.976 | 0.202 | 4.1 | - | 8.7 |
| e45c0ac | tidewell, lossy server | 40 | 25.5 | 0.079 | 0.000 | 0.128 | 0.326 | 0.177 | 3.7 | 93.8 | 9.6 |
| e45c0ac | tidewell, lossy server | 40 | 25.5 | 0.075 | 0.000 | 0.097 | 0.278 | 0.151 | 3.6 | 94.9 | 9.5 |
| e45c0ac | tidewell | 20 | 25.5 | 0.072 | 0.000 | 0.082 | 0.130 | 0.002 | 2.7 | 96.7 | 8.2 |
| e45c0ac | step | 10 | 25.5 | 0.074 | 0.000 | 0.078 | 0.134 | 0.007 | 3.0 | 92.9 | 9.1 |
| e45c0ac | bursts | 20 | 25.3 | 0.610 | 0.513 | 3.094 | 9.548 | 0.689 | 3.0 | 99.9 | 8.1 |
| e45c0ac | stages | 12 | 25.4 | 0.538 | 0.465 | 3.448 | 3.727 | 0.101 | 4.1 | 97.7 | 8.7 |
| e45c0ac | large | 60 | 25.5 | 0.261 | 0.006 | 0.577 | 2.784 | 0.022 | 3.8 | 71.6 | 10.7 |
| e45c0ac | scarce | 20 | 25.5 | 0.121 | 0.000 | 0.129 | 0.223 | 0.000 | 0.9 | 2.1 | 3.6 |
| e45c0ac | wide | 20 | 25.5 | 0.177 | 0.000 | 0.186 | 0.935 | 0.204 | 3.3 | 20.2 | 18.2 |
| e45c0ac | crashes | 12 | 25.1 | 0.070 | 0.000 | 0.078 | 0.121 | 0.014 | 2.2 | 99.3 | 7.8 |
| e45c0ac | hot | 10 | 25.5 | 0.061 | 0.000 | 0.063 | 0.180 | 0.037 | 2.7 | 87.7 | 7.1 |
| hedged | bursts | 12 | 25.5 | 0.077 | 0.013 | 0.103 | 0.948 | 0.209 | 2.9 | 99.9 | 7.3 |
| e45c0ac | bursts | 12 | 25.5 | 0.201 | 0.121 | 0.472 | 3.609 | 0.321 | 2.9 | 100.0 | 7.1 |
| hedged | bursts | 12 | 23.7 | 7.110 | 7.003 | 23.172 | 24.700 | 1.316 | 2.9 | 92.6 | 9.7 |
| e45c0ac | bursts | 12 | 25.4 | 0.463 | 0.375 | 1.901 | 4.677 | 0.463 | 2.9 | 99.9 | 7.2 |
| hedged | stages | 6 | 25.5 | 0.063 | 0.000 | 0.066 | 0.120 | 0.011 | 2.8 | 99.9 | 7.2 |
| hedged | large | 6 | 25.3 | 0.089 | 0.005 | 0.113 | 4.348 | 0.000 | 3.2 | 84.6 | 8.5 |

## The third set

The servers were quiet, but the hosts stole over 30% as much time as some client machines used. From the first lossy run on, "hedged" is the policy of 95bf649.

| Build | Workload | Seconds | M pages/s | Misses | Refused | Worst second | Worst client | Late | Reserves | Ring | Background cores |
|---|---|---|---|---|---|---|---|---|---|---|---|
| hedged | bursts | 8 | 25.5 | 0.087 | 0.022 | 0.137 | 3.472 | 0.245 | 2.9 | 99.9 | 7.4 |
| a9d5274 | bursts | 8 | 25.5 | 0.177 | 0.090 | 0.250 | 4.794 | 0.482 | 2.9 | 100.0 | 7.9 |
| hedged | bursts | 8 | 25.5 | 0.153 | 0.074 | 0.388 | 4.309 | 0.280 | 2.8 | 99.9 | 7.8 |
| a9d5274 | bursts | 8 | 25.3 | 0.743 | 0.635 | 1.803 | 7.885 | 0.780 | 2.9 | 100.0 | 7.9 |
| hedged | bursts, one server 8 to 16 ms later | 8 | 22.8 | 10.386 | 10.251 | 16.116 | 42.566 | 2.174 | 3.3 | 89.3 | 12.4 |
| a9d5274 | bursts, one server 8 to 16 ms later | 8 | 23.8 | 6.671 | 6.541 | 14.642 | 30.950 | 2.064 | 3.5 | 94.4 | 13.1 |
| hedged | bursts, all servers 5 to 10 ms later | 8 | 23.6 | 7.439 | 7.307 | 10.200 | 32.366 | 1.455 | 2.7 | 97.4 | 7.5 |
| a9d5274 | bursts, all servers 5 to 10 ms later | 8 | 23.0 | 9.381 | 9.210 | 11.178 | 32.692 | 2.605 | 2.6 | 96.5 | 7.6 |
| hedged | tidewell, lossy server | 40 | 25.5 | 0.087 | 0.001 | 0.111 | 0.447 | 0.182 | 3.4 | 91.8 | 10.3 |
| hedged | tidewell, lossy server | 40 | 25.5 | 0.084 | 0.000 | 0.104 | 0.459 | 0.183 | 3.2 | 91.9 | 9.8 |
| hedged | tidewell, lossy server | 40 | 25.5 | 0.083 | 0.000 | 0.105 | 0.369 | 0.180 | 3.2 | 92.4 | 9.8 |
| hedged | tidewell | 12 | 25.5 | 0.080 | 0.000 | 0.083 | 0.185 | 0.000 | 2.1 | 98.8 | 8.5 |
| hedged | step | 10 | 25.5 | 0.080 | 0.000 | 0.083 | 0.195 | 0.001 | 2.4 | 95.2 | 8.9 |
| hedged | bursts | 12 | 25.4 | 0.556 | 0.468 | 2.027 | 8.847 | 0.549 | 2.8 | 99.6 | 8.2 |
| hedged | stages | 9 | 25.5 | 0.088 | 0.012 | 0.155 | 1.420 | 0.039 | 3.2 | 98.2 | 9.0 |
| hedged | large | 60 | 25.5 | 0.382 | 0.005 | 0.587 | 3.788 | 0.001 | 3.3 | 75.0 | 9.4 |
| hedged | scarce | 10 | 25.5 | 0.124 | 0.000 | 0.128 | 0.284 | 0.000 | 0.9 | 1.9 | 3.5 |
| hedged | wide | 10 | 25.5 | 0.341 | 0.023 | 0.474 | 11.778 | 1.933 | 3.5 | 17.4 | 21.8 |
| hedged | crashes | 12 | 25.1 | 0.082 | 0.000 | 0.088 | 0.157 | 0.042 | 2.4 | 95.5 | 8.7 |
| hedged | hot | 10 | 25.5 | 0.068 | 0.000 | 0.073 | 0.248 | 0.010 | 2.8 | 72.2 | 7.4 |
| draft | bursts | 8 | 25.4 | 0.303 | 0.219 | 0.726 | 14.147 | 0.481 | 2.9 | 99.8 | 6.9 |
| hedged | bursts | 8 | 25.5 | 0.088 | 0.019 | 0.136 | 2.988 | 0.130 | 2.9 | 99.9 | 7.3 |
| hedged, commits of 32,768 | bursts | 8 | 25.4 | 0.599 | 0.529 | 2.672 | 8.652 | 0.291 | 3.0 | 99.8 | 6.5 |
| draft | bursts | 8 | 25.3 | 0.598 | 0.509 | 1.455 | 5.912 | 0.426 | 2.9 | 99.7 | 6.2 |
| hedged | bursts | 8 | 25.4 | 0.287 | 0.204 | 1.095 | 7.344 | 0.267 | 2.8 | 99.9 | 7.2 |
| hedged, commits of 32,768 | bursts | 8 | 23.3 | 8.385 | 8.265 | 17.149 | 35.593 | 1.382 | 3.7 | 93.5 | 11.3 |
| nothing | bursts | 8 | 25.5 | 0.006 | 0.000 | 0.006 | 0.029 | 0.000 | 0.0 | - | 0.0 |
| hedged | touch-step | 8 | 25.5 | 0.087 | 0.000 | 0.101 | 0.825 | 2.070 | 3.6 | 73.0 | 9.1 |
| nothing | wide | 6 | 25.5 | 0.007 | 0.000 | 0.007 | 0.055 | 0.000 | 0.0 | - | 0.0 |
| nothing | scarce | 6 | 25.5 | 0.005 | 0.000 | 0.006 | 0.034 | 0.000 | 0.0 | - | 0.0 |
| hedged | tidewell | 12 | 25.5 | 0.073 | 0.000 | 0.075 | 0.151 | 0.000 | 2.2 | 99.8 | 7.3 |
| hedged | step | 10 | 25.5 | 0.070 | 0.000 | 0.075 | 0.142 | 0.001 | 2.6 | 97.2 | 8.2 |
| hedged | bursts | 12 | 25.5 | 0.074 | 0.011 | 0.083 | 0.295 | 0.109 | 2.9 | 100.0 | 6.9 |
| hedged | stages | 9 | 25.5 | 0.063 | 0.000 | 0.070 | 0.128 | 0.008 | 2.9 | 99.8 | 7.2 |
| hedged | large | 60 | 25.5 | 0.042 | 0.002 | 0.129 | 1.201 | 0.000 | 3.2 | 83.5 | 8.1 |
| hedged | scarce | 10 | 25.5 | 0.114 | 0.000 | 0.118 | 0.246 | 0.000 | 0.9 | 2.1 | 2.8 |
| hedged | wide | 10 | 25.5 | 0.167 | 0.000 | 0.179 | 0.703 | 0.034 | 2.7 | 20.3 | 15.8 |
| hedged | crashes | 12 | 25.1 | 0.070 | 0.000 | 0.077 | 0.129 | 0.027 | 2.2 | 99.2 | 7.3 |
| hedged | hot | 10 | 25.5 | 0.059 | 0.000 | 0.062 | 0.204 | 0.002 | 2.7 | 86.3 | 6.1 |
| hedged | tidewell | 12 | 25.5 | 0.067 | 0.000 | 0.070 | 0.123 | 0.000 | 2.2 | 99.8 | 6.9 |
| hedged | step | 10 | 25.5 | 0.068 | 0.000 | 0.080 | 0.121 | 0.002 | 2.6 | 95.8 | 7.4 |
| hedged | bursts | 12 | 25.5 | 0.072 | 0.013 | 0.148 | 3.635 | 0.068 | 3.2 | 99.8 | 6.7 |
| hedged | stages | 9 | 25.5 | 0.061 | 0.000 | 0.067 | 0.156 | 0.008 | 2.9 | 99.5 | 7.2 |
| hedged | large | 60 | 25.5 | 0.025 | 0.002 | 0.064 | 1.004 | 0.000 | 3.2 | 83.6 | 7.8 |
| hedged | scarce | 10 | 25.5 | 0.114 | 0.000 | 0.117 | 0.226 | 0.000 | 0.9 | 2.0 | 2.9 |
| hedged | wide | 10 | 25.5 | 0.189 | 0.000 | 0.210 | 1.896 | 0.603 | 3.5 | 18.5 | 20.8 |
| hedged | crashes | 12 | 25.1 | 0.066 | 0.000 | 0.074 | 0.160 | 0.017 | 2.3 | 98.2 | 7.2 |
| hedged | hot | 10 | 25.5 | 0.055 | 0.000 | 0.057 | 0.178 | 0.003 | 2.7 | 85.7 | 6.1 |
