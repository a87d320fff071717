# In turn with 5e5ad6e

This is what the fixes of groups, identity, renewals, the handshake and the policy cost at the peak. Commits 5e5ad6e and c699835 ran in turn, three times each,
on a virtual machine with 32 cores of an AMD EPYC that ran nothing else. No run reported a violation. The runs had no drain, so they did not check for lost pages.

    cargo build --release -p keelring-cli -p keelring-ffi -p keelring-lab
    keelring-lab bench workloads/tidewell.toml --via c --seconds 10 --set warm_up_s=5 --set drain=false --json

| | 5e5ad6e | c699835 |
|---|---|---|
| Million pages a second | 25.5, 25.5, 25.5 | 25.5, 25.5, 25.5 |
| Misses, % | 0.061, 0.058, 0.054 | 0.062, 0.062, 0.056 |
| The p99, us | 2.6, 2.8, 2.4 | 2.6, 2.6, 2.4 |
| Background cores | 5.07, 5.19, 4.35 | 5.29, 5.07, 4.54 |
| The nodes' cores | 2.72, 2.54, 2.02 | 2.42, 2.33, 2.07 |
| Returns through the ring, % | 100, 100, 100 | 100, 100, 100 |

The ranges overlap in every row, so these runs show no cost. Transfers, joins, seals and a dry pool were not measured. Each [bug's file](../README.md#bugs) has its other costs.

## Again, with a53a74c

The same command ran in turn again, after the age marks and the write serials had been added. No run reported a violation.

| | 5e5ad6e | a53a74c |
|---|---|---|
| Million pages a second | 25.5, 25.5, 25.5 | 25.5, 25.5, 25.5 |
| Misses, % | 0.056, 0.060, 0.054 | 0.064, 0.062, 0.057 |
| The p99, us | 2.7, 2.6, 2.6 | 2.4, 2.4, 2.3 |
| Background cores | 5.29, 4.70, 4.45 | 6.35, 5.83, 5.23 |
| The nodes' cores | 3.04, 2.14, 2.04 | 3.00, 2.60, 2.46 |
| Returns through the ring, % | 100, 99.9, 100 | 99.7, 100, 100 |

**The clients' background threads took about a fifth more CPU** in each pair, or about one core for the whole fleet. So did the nodes in two pairs of three. The misses were slightly higher in each pair.

## With 6f40454a

The same command ran in turn once more, after clients had begun to [ask the witnesses at every take](../bug-restored-server-answered.md). No run reported a violation.

| | 5e5ad6e | 6f40454a |
|---|---|---|
| Million pages a second | 25.5, 25.5, 25.5 | 25.5, 25.5, 25.5 |
| Misses, % | 0.060, 0.056, 0.064 | 0.073, 0.057, 0.074 |
| The p99, us | 2.6, 2.7, 2.7 | 2.6, 2.7, 2.6 |
| Thousand round trips a second | 31.4, 31.1, 31.3 | 49.5, 49.4, 49.5 |
| Background cores | 4.96, 4.96, 4.85 | 7.21, 6.64, 6.97 |
| The nodes' cores | 2.64, 2.46, 2.26 | 3.47, 3.21, 3.18 |
| Returns through the ring, % | 100, 100, 100 | 100, 100, 100 |

**All the fixes together cost about 40% more CPU in the clients' background threads, and a third more in the nodes.** At ba3b43af, before the witnesses were asked at every take, the background threads needed 32% more.

The earlier commit a35eec74 asks the witnesses too, and also ran three times. Two of those runs were like the above. **In the third, the machine stalled 99 times, 13% of the calls were late, and the ring carried only 85% of the returns.**
Its virtual cores waited for their host for 26 s, but other runs waited longer without harm. So the extra work may leave too little room on one machine.
