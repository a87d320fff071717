# Build first, then give each timed step cores of its own

**Status:** replaced by [entry 360](360-each-check-starts-when-its-build-ends.md).

## The problem

`scripts/test` took 59 minutes and 15 GB on six cores. It ran twelve steps in turn, and they built the client under many profiles and sets of features.

We measured processor time, because the machine was busy. The last column is from eight of its cores.

| Part | Processor time | Real time |
|---|---|---|
| Building every test, without debug information | 870 s | |
| The simulator's tests | 580 s | 107 s |
| The lab's tests | 370 s | 194 s |
| The other tests, with the outsider's first program | 65 s | 157 s |

So the work has two kinds. Builds and simulations fill every core, and have no deadlines. Tests with real processes have deadlines, and mostly wait for leases to run out.
The outsider's second program and the trial of confirmed returns were to be added, and they wait for another 280 s.

## The options

| Option | Result |
|---|---|
| Only move the slow steps behind `all` | Needed, because the quick steps then share one build. But the timed steps alone take over ten minutes in turn. |
| Run everything at once, or the simulator at idle priority beside the fault tests | Rejected on paper. The fault tests would depend on what else runs. |
| Build and simulate first. Then run the timed steps side by side, each on at least four cores of its own | Chosen. On eight cores of a machine whose load average was about 100, `faults` took 286 s, `outsider` 335 s, `unit` 218 s and `confirmed-returns` 109 s. Together they took 504 s. |
| Merge test programs | We had guessed that the 36 programs were the cause. The small ones take about 3 s each to build, and several need a process to themselves. |
| Plant bugs in an unoptimised build | A build took 3 to 5 s of processor time, and 5 to 72 s when optimised. But the fifth bug was still not caught after 98 s, where the optimised run took 19 s. Rejected. |

The script selects test programs from one build of the workspace. `cargo test --package` would build the client again with other features,
and could replace a program that another step is running. For the same reason, DataFusion's check now builds only the command, as the other steps do.

The whole of `scripts/test` has not been timed on a quiet machine. The parts add up to about eleven minutes on eight cores.
