# Pleas beside 94b4ce5a

5b7ee65b has [a new failure detector](../705-the-wardens-fence-on-evidence.md), with a default lease of 30 s in place of 4 s, and [one more CAS in each take](../750-a-flipped-bit-gives-no-page-twice.md).
These runs ask whether the peak still has no violation, and what the 85 commits since 94b4ce5a cost together.

**No run had a violation. Atomics rose by 16%, the warden takes nearly four times the processor time, and a client has about one more connection.**

The machine was an otherwise idle virtual EPYC of family 25, with 32 cores and 128 GiB. The fabric is emulated over loopback TCP.
Each commit ran its own benchmark through the Rust interface, with one warden and its own default lease. The two workloads' files are the same in both.

    cargo build --release --locked -p keelring-lab -p keelring-cli
    target/release/keelring-lab bench workloads/tidewell.toml --seconds 30 --json
    target/release/keelring-lab bench workloads/tidewell-faults.toml --json

The commits took three turns each, and 94b4ce5a went first. Each cell lists its runs in order, and none is left out. All twelve ended with status 0.
The processors waited for their host for 4.3, 3.7 and 2.0 s during the turns of 94b4ce5a, and for 19.8, 4.5 and 1.8 s during the others.
Bold figures are worse than every run of 94b4ce5a in all three runs.

## `tidewell`

| Figure | 94b4ce5a | 5b7ee65b |
|---|---|---|
| M pages/s | 25.51, 25.51, 25.51 | 25.51, 25.51, 25.51 |
| Missed, % | 0.0220, 0.0251, 0.0239 | 0.0272, 0.0226, 0.0228 |
| By the worst client, % | 0.0318, 0.0381, 0.0359 | 0.0409, 0.0339, 0.0347 |
| In the worst second, % | 0.0253, 0.0296, 0.0259 | 0.0417, 0.0259, 0.0248 |
| Grabs begun late, or refused | 0, 0, 0 | 0, 0, 0 |
| p99 of all grabs, us | 0.90, 0.90, 0.90 | 0.96, 0.86, 0.86 |
| Background's cores, without transfers | 2.38, 2.25, 2.19 | 2.31, 2.06, 2.07 |
| Transfers' cores | 0.35, 0.35, 0.33 | 0.37, 0.32, 0.32 |
| Servers' cores | 1.14, 1.23, 1.25 | 1.28, 1.20, 1.22 |
| Warden's cores | 0.0075, 0.0074, 0.0073 | **0.032, 0.028, 0.027** |
| All cores, with the workers | 12.8, 12.6, 12.1 | 13.4, 11.5, 11.5 |
| Atomics for 1,000 pages | 6.60, 6.60, 6.60 | **7.69, 7.68, 7.69** |
| Reserves, % of the pool | 3.48, 3.40, 3.47 | 3.41, 3.42, 3.41 |
| A client's round trips a second | 20.62, 20.60, 20.61 | 20.62, 20.60, 20.63 |
| Its connections | 16.2, 16.7, 16.3 | **17.3, 17.0, 17.1** |

`late_reclaim` and `guessed` were null, since no fault strikes. The other nine violations were 0, and nothing was excused.

## `tidewell-faults`

In 60 s, 64 clients are killed, 64 are paused for 2 s, and a server is cut off for 10 s.

| Figure | 94b4ce5a | 5b7ee65b |
|---|---|---|
| M pages/s | 24.91, 24.91, 24.91 | 24.90, 24.91, 24.91 |
| Missed, % | 0.0230, 0.0207, 0.0203 | 0.0263, 0.0249, 0.0224 |
| By the worst client, % | 0.0386, 0.0323, 0.0330 | 0.0415, 0.0391, 0.0360 |
| In the worst second, % | 0.0353, 0.0301, 0.0309 | 0.0348, 0.0341, 0.0321 |
| Begun late, % | 0.0093, 0.0073, 0.0081 | 0.0147, 0.0111, 0.0076 |
| Refused grabs, of 553 million | 0, 0, 6 | 0, 0, 0 |
| Failed transfers | 2,291, 2,344, 2,326 | 2,290, 2,377, 2,296 |
| p99 of all grabs, us | 0.93, 0.86, 0.86 | 0.96, 0.93, 0.90 |
| Background's cores, without transfers | 2.47, 2.26, 2.29 | 2.49, 2.42, 2.27 |
| Transfers' cores | 0.35, 0.32, 0.32 | 0.38, 0.35, 0.33 |
| Servers' cores | 1.16, 1.11, 1.10 | **1.21, 1.23, 1.17** |
| Warden's cores | 0.017, 0.016, 0.015 | **0.066, 0.063, 0.058** |
| All cores, with the workers | 12.4, 11.5, 11.5 | 13.1, 12.6, 11.7 |
| Atomics for 1,000 pages | 6.72, 6.69, 6.69 | **7.80, 7.78, 7.79** |
| Reserves, % of the pool | 3.45, 3.44, 3.43 | 3.46, 3.46, 3.42 |
| A client's round trips a second | 21.51, 21.38, 21.38 | 21.30, 21.26, 21.25 |
| Its connections | 14.5, 14.5, 14.3 | **15.6, 15.1, 15.5** |
| The cut server's pages were handed out for, s | 0.49, 0.49, 0.49 | 0.50, 0.49, 0.47 |
| `reclaim_s_max` | 20.3, 21.0, 21.0 | 21.3, 21.9, 19.1 |
| Excused: `slow_grabs`; `queued_grabs` | 1, 0, 0; 0, 0, 0 | 1, 0, 0; 7, 0, 0 |
| Time excused for stalls that nobody injected, % | 0, 0, 0 | 5.2, 0, 0 |

`late_reclaim` was null in all six runs, and the other ten violations were 0. No eviction, late page or late reclaim was excused.

## What the figures say

- **The atomics are the take's further CAS, by count.** They rose by about 6,900 a second on each server, where 6,000 had been expected. A server can do 2 million. Round trips did not rise.
- **The further connection is the idle one to the warden.** The peak was already over its target of 16 in these runs. Three wardens would add two more.
- **The warden's cost was not profiled.** It now has a connection from each client, polls for verdicts, and does all the reclaiming.
- **Without faults, no change shows** in misses or in the clients' and servers' cores. The first run of 5b7ee65b was the worst, and its processors waited longest for their host.
- **With faults, 5b7ee65b may be slightly worse.** Its servers took 9% more at the median. It missed 10 to 20% more than 94b4ce5a in each pair of turns, but the ranges overlap, and all are far below the target of 0.1%. The cause was not found.

## What they do not say

- **They do not show that a dead client's pages come back in time.** `reclaim_s_max` includes the wait in the ring, and this pool never runs dry, so the checker gave no verdict.
  The figure also counts from the lease's expiry, which is 26 s later at 5b7ee65b. So the two columns are not the same time after a kill.
- A pause of 2 s does not test a lease of 30 s.
- Nothing ran through C, with several wardens, or on more than four servers.
