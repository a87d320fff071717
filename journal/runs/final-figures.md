# The final figures

Each part had an otherwise idle virtual EPYC of family 25, with 32 cores and 128 GiB, and builds by `cargo build --release`. The fabric is emulated over loopback TCP, and Keelring is called through C.
Each cell lists its runs in order, and none is left out. Ownership was checked in every run. The pools were not drained afterwards, so lost pages would not have shown.
The background's cores include those for transfers. All processes ran as root.

## 35f86110 in turn with 325c1a76

    scripts/workloads flat-out --via c --seconds 4
    scripts/workloads single --via c --seconds 4 --set warm_up_s=3
    scripts/workloads tidewell --via c,redis --seconds 40
    scripts/workloads large --via c --seconds 4 --set warm_up_s=3
    scripts/workloads bursts --via c --seconds 8
    scripts/workloads touch --via c --seconds 5 --set warm_up_s=3

325c1a76 went first. The processors waited for their host for 22, 2 and 2 s during its turns, and for 6, 2 and 4 s during the others. No run had a violation or lost a lease.
Redis 7.0.15 ran only behind the cache of 35f86110, where [it is cheaper](forty-seconds-beside-redis.md). Only `bursts` had refusals. Bold figures of 35f86110 miss a target.

**Each commit ran its own benchmark, whose workers [have become cheaper](../660-where-the-workers-time-goes.md).** So the gains in all cores, in lateness and in `flat-out` are partly the benchmark's.

| `tidewell`, at 25.5 M pages/s | 325c1a76 | 35f86110 | Redis | 35f86110 over Redis |
|---|---|---|---|---|
| Missed, % | 0.0635, 0.0735, 0.0727 | 0.0278, 0.0278, 0.0285 | 0.0206, 0.0193, 0.0219 | **1.35, 1.44, 1.30** |
| In the worst second, % | 0.068, 0.076, 0.076 | 0.032, 0.031, 0.032 | 0.026, 0.025, 0.029 | |
| p99 at 256 pages a wake-up, us | 2.7, 2.6, 2.4 | 1.8, 1.7, 1.7 | 0.67, 0.64, 0.70 | |
| Background's cores | 7.71, 7.40, 7.32 | 2.82, 2.58, 2.74 | 3.23, 3.16, 3.33 | **0.87, 0.82, 0.82** |
| Servers' cores | 3.46, 3.23, 3.10 | 1.17, 1.21, 1.18 | 1.49, 1.44, 1.56 | **0.79, 0.84, 0.76** |
| All cores, with the workers | 24.0, 22.6, 22.1 | 15.1, 13.4, 14.2 | 13.6, 12.9, 14.0 | 1.11, 1.04, 1.01 |
| Reserves, % of the pool | 2.4, 2.4, 2.4 | 3.5, 3.5, 3.5 | 3.5, 3.5, 3.5 | |
| Returns through the ring, % | 100, 100, 100 | 100, 100, 99.9 | 100, 100, 100 | |
| A client's round trips a second | | 20.7, 20.6, 20.6 | 9.5, 9.5, 9.5 | |
| Its connections | | 15.4, **16.1**, 15.7 | 8, 8, 8 | |

No grab of the peak began late. The warden took about 0.01 cores in every workload.

| Workload | Figure | 325c1a76 | 35f86110 |
|---|---|---|---|
| `touch` | missed, % | 14, 16, 3.8 | 0.040, 0.039, 0.038 |
| | begun late, % | 57, 58, 25 | 0, 0, 0 |
| | M pages/s | 21.9, 20.9, 24.8 | 25.5, 25.5, 25.5 |
| | background's; servers' cores | 14.5, 15.6, 13.3; 5.3, 5.3, 5.4 | 7.3, 7.1, 7.1; 3.0, 3.0, 2.9 |
| | a client's connections | | **31, 31, 32** |
| `single` | missed, % | 1.31, 1.18, 1.02 | **1.27, 1.01, 1.06** |
| | p99 at one page a wake-up, us | 39, 32, 24 | **37, 14, 20** |
| | background's; servers' cores | 2.7, 2.5, 2.5; 1.7, 1.6, 1.6 | 1.5, 1.5, 1.3; 0.68, 0.65, 0.66 |
| `bursts` | refused, % | 4.4, 5.3, 2.9 | **0.042, 0.15, 0.077** |
| | missed, % | 4.5, 5.4, 3.0 | 0.094, 0.20, 0.13 |
| | by the worst client with 1,000 grabs, % | | **3.9, 6.8, 6.7** |
| | begun late, % | 24, 20, 17 | **16, 12, 11** |
| | background's; servers' cores | 9.5, 8.2, 7.9; 3.3, 2.9, 2.9 | 5.9, 5.1, 5.0; 2.1, 2.0, 2.0 |
| | a client's connections | | **18.5, 18.7, 18.8** |
| `large` | missed, % | 2.4, 1.2, 1.7 | **0.71, 0.34, 0.40** |
| | grabs over 1 ms, % | | **0.42**, 0.093, **0.13** |
| | background's; servers' cores | 10.5, 9.7, 10.1; 4.3, 3.7, 3.8 | 4.4, 3.7, 4.0; 1.5, 1.4, 1.5 |
| | reserves, % | 3.3, 3.3, 3.3 | 3.8, 3.8, 3.8 |
| `flat-out` | M pages/s | 63.6, 58.3, 56.0 | **65.1, 66.2, 73.1** |
| | background's; servers' cores | 6.0, 5.7, 5.6; 2.4, 2.3, 2.3 | 6.0, 6.0, 6.5; 1.9, 2.0, 2.1 |

At 35f86110, at least 98.9% of the returns passed the ring in each of these runs, and only `large` had over 3.5% in reserves.

- **`single` is no better than at 325c1a76.** The ranges overlap.
- **`bursts` does not repeat the 0 to 0.012% of [661](../661-bursts-and-large-grabs.md).** These are the first runs at full size of the narrower rules that were kept. Whether those or the machine explain the gap is not known.
- **`large` shows no gain from 661's wider window either.** [dd192ca6](forty-seconds-beside-redis.md#dd192ca6-alone) missed 0.25 to 0.41%. But that was another machine, and 325c1a76 also did worse here than it usually does.

## The sort and Spark, at ff6af972

    scripts/sort-bench --stores stream copies                                  # on cores 0 to 23
    scripts/sort-bench --stores stream --sort-cores 28-30 --server-cores 31    # at the same time

Valkey was 9.1.0, and had Reno as the nodes do. These are seconds. The run in brackets only warms up.

| Store | Blocks of 256 KiB | Of Valkey's in the same round | Blocks of 32 KiB | Of Valkey's |
|---|---|---|---|---|
| Valkey | (8.19) 13.12, 9.90, 7.06 | | (14.05) 12.38, 11.30, 11.01 | |
| Stream | (3.12) 2.55, 2.57, 2.52 | 0.19, 0.26, 0.36 | (2.50) 2.39, 2.43, 2.37 | 0.19, 0.22, 0.22 |
| Stream, two copies | (3.77) 2.66, 2.76, 2.56 | 0.20, 0.28, 0.36 | (2.51) 2.52, 2.60, 2.50 | 0.20, 0.23, 0.23 |
| Valkey, on four cores | (8.43) 12.01, 9.95, 6.51 | | (13.37) 12.01, 11.47, 11.64 | |
| Stream, on four cores | (7.89) 4.88, 4.15, 3.68 | 0.41, 0.42, **0.57** | (3.61) 3.44, 3.40, 3.37 | 0.29, 0.30, 0.29 |

**The ratios at 256 KiB flatter us.** Valkey was still getting faster, probably because it met memory that the new machine had never touched. [It has taken](../540-streams-for-c-and-an-external-sort.md#results) medians of 5.63 s, and of 5.16 s on four cores.
Our medians are 0.45 and **0.80** of those, and the documents quote that.

    scripts/spark bench --repeats 1 --pool-mib 4400 --cases large medium small sort

Three such runs went at once, each on five cores, after 36 GiB of memory had been touched and freed. `crates/ffi/benches/reno.c` was preloaded, so that Spark's own shuffle listens with Reno too.
That shuffle always ran first. All answers agreed, and no output went to a file.

| Maps by reducers | Own shuffle, s | Keelring, s | Ratios |
|---|---|---|---|
| 16 by 16 | 6.55, 6.48, 6.28 | 3.54, 3.61, 3.16 | 0.54, 0.56, 0.50 |
| 200 by 200 | 8.01, 8.49, 7.84 | 4.03, 4.02, 4.22 | 0.50, 0.47, 0.54 |
| 1,000 by 1,000 | 21.37, 20.17, 20.48 | 7.57, 8.48, 9.19 | 0.35, 0.42, 0.45 |
| 32 by 32, sorted | 6.23, 6.47, 6.36 | 4.16, 4.25, 4.43 | 0.67, 0.66, 0.70 |

## The whole fleet on one machine

**`whole-fleet` ran out of memory** at ff6af972, with 16,777,216 pages on each server. Its clients started at 80 a second. The run took about 33 GiB and 11 MiB for each client, so none was left after 105 s, at about 8,400 processes.
