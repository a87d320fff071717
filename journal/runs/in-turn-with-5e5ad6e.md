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
