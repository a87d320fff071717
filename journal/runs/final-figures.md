# The final figures

Each part had an otherwise idle virtual EPYC of family 25, with 32 cores and 128 GiB, and builds by `cargo build --release`. The fabric is emulated over loopback TCP, and `scripts/workloads` calls Keelring through C.
Each cell lists its runs in order, and none is left out. Ownership was checked in every run of a workload. Only f77fd30's pools were drained afterwards, so lost pages would not have shown.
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

## 35f86110 on more servers

Each turn ran these with `scripts/workloads --via c --seconds 4 --set warm_up_s=3`, on another such machine. The processors waited for their host for 20, 12 and 4 s.
All but `idle` and `wide` had `--set clients.threads=44`, to stay under 32,768 process ids. No run had a violation or a refusal.

    idle --set warm_up_s=8 --set pool.servers=N --set pool.pages_per_server=$((2**24 / N))    # 4, 32 and 64 at once
    few-free
    tidewell --set pool.servers=N --set pool.pages_per_server=$((2**28 / N))                  # 8, 4, 64, 16 and 32
    wide --set pool.servers=32 --set pool.pages_per_server=8388608
    wide
    churn
    lost-rack --seconds 20

| Workload | Missed, % | Background's cores | Servers' cores | All cores | Through the ring, % |
|---|---|---|---|---|---|
| `tidewell` on 4 | 0.032, 0.032, 0.032 | 2.76, 2.69, 2.60 | 1.22, 1.19, 1.20 | 13.6, 13.3, 12.7 | 99.9 |
| on 8 | 0.033, 0.032, 0.030 | 3.04, 2.63, 2.55 | 1.30, 1.27, 1.22 | 13.6, 13.0, 12.5 | 99.9 |
| on 16 | 0.031, 0.032, 0.029 | 2.68, 2.65, 2.53 | 1.36, 1.35, 1.27 | 13.1, 12.8, 12.3 | 99.9 |
| on 32 | 0.033, 0.030, 0.028 | 2.73, 2.56, 2.50 | 1.46, 1.40, 1.34 | 13.1, 12.2, 11.9 | 99.9 |
| on 64 | 0.041, 0.037, 0.037 | 3.87, 2.97, 2.95 | 1.88, 1.69, 1.67 | 15.5, 13.4, 13.7 | 99.9 |
| `wide` on 32 | 0.077, 0.077, 0.076 | 7.80, 7.39, 7.21 | 4.11, 3.81, 3.76 | 22.9, 21.6, 21.0 | 99.2, 99.2, 99.1 |
| `wide` on 4 | 0.093, 0.094, 0.095 | 10.7, 10.3, 10.1 | 5.29, 5.09, 5.10 | 28.7, 27.3, 26.4 | 96.1, 97.0, 96.2 |
| `lost-rack` | 0.034, 0.029, 0.028 | 2.95, 2.69, 2.63 | 1.50, 1.37, 1.35 | 13.3, 12.1, 11.9 | 98.5, 98.4, 98.5 |
| `churn` | 0.062, 0.053, 0.049 | 3.51, 3.10, 2.93 | 2.61, 2.30, 2.19 | 16.6, 14.7, 13.9 | 99.6, 99.8, 99.6 |
| `few-free` | 0.070, 0.075, 0.070 | 3.09, 3.17, 3.11 | 1.19, 1.23, 1.19 | 12.4, 12.8, 12.3 | **38, 40, 39** |

A single figure below is the worst of its runs. Shares are in percent.

| Workload | Missed in a second | By a client with 1,000 grabs | Late | Returns over 1 ms | Connections | Busiest server | Warden's cores |
|---|---|---|---|---|---|---|---|
| `tidewell` on 4 to 64 | 0.046 | 0.093 | 0 | 0.036 | 15.9 | 1.2 | 0.11 |
| `wide` on 32 | 0.080 | 0.19 | 0.07 | **0.21, 0.17, 0.15** | 8.2 | 1.1 | 0.07 |
| `wide` on 4 | 0.11 | 0.23 | **3.0**, 0.99, 0.34 | **1.8, 0.86, 0.67** | 9.6 | 1.2 | 0.02 |
| `lost-rack` | 0.046 | 0.051 | 0.03 | 0.027 | 13.7 | 1.1 | 0.14 |
| `churn` | 0.065 | 0.44 | 0 | 0.048 | 12.5 | 1.1 | 0.07 |
| `few-free` | 0.076 | 0.15 | 0 | 0.003 | 6.6 | **6.3** | 0.18 |

- On 64 servers, the background took **1.40**, 1.10 and 1.13 times its cores on four. The servers took 1.54, 1.42 and 1.39 times theirs.
- In those tables' runs, at most 0.01% of the grabs took over 1 ms, and the reserves had at most 3.7% of the pool.
- In `churn`, `connect` took at most 0.12 s, and `close` 0.04 s.
- In `lost-rack`, 31, 29 and 30% of the clients had used the silent rack. The checker excused 196, 210 and 179 lost leases, since 80 clients are paused for 16 s.
- `few-free` can use only six servers of 32, so its busiest has at least 5.3 times the mean. [Its small pool](../552-the-proxy-waits-for-a-newcomer.md#few-free-reuses-its-returns-because-its-pool-is-small) explains its returns.
- 5e5ad6e was not run again. It had missed 0.12% of `wide` on four servers.

| `idle` | 4 servers | 32 | 64 |
|---|---|---|---|
| A client's round trips a second | 9.5, 9.6, 9.5 | 9.4, 9.5, 9.5 | 9.6, 9.6, 9.5 |
| Its connections | 4.0 | 4.0 | 4.0 |
| Its share of a core with the servers' part, % | 0.11, 0.12, 0.11 | 0.15, 0.16, 0.15 | 0.18, 0.20, 0.18 |
| Missed, % of about 214 grabs | 0, 19, 0.5 | 3.3, 1.4, 2.3 | 4.2, 6.1, 3.3 |
| p99, us | 10, 754, 11 | 377, 16, 64 | 442, 377, 344 |
| Reserves, % of this small pool | **4.1**, 3.0, 3.8 | 3.8, 3.7, 3.7 | 3.6, 3.6, 3.7 |

**An idle client's rare grab often took hundreds of microseconds.** We did not look for the cause. The three pools shared the machine, and one was measured while another started or stopped.

## Beside the first version

In the same turns, f77fd30 and 35f86110 ran [entry 12's load of 22 clients that never wait](../12-batches-and-a-reserve.md#the-same-load-on-both), through Rust and for 3 s.

| | f77fd30 | 35f86110 |
|---|---|---|
| Pages grabbed a second | 35.9, 36.3, 39.7 k | 111, 116, 119 M |
| Returned to the ring | the same | 170, 196, 155 k |
| p99, us | 1,442, 1,376, 918 | 0.09, 0.18, 0.08 |
| Reserves, % of the pool | 0 | 27, 24, 22 |

That is 3,000 to 3,200 times as many grabs, but **it is no measure of the ring.** The pool must be tiny for f77fd30, and there today's clients reuse over 99.8% of their returns.
`flat-out` does pass the ring, at about 1,800 times f77fd30's rate here, and over 300 times its best on any load. That compares two workloads.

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

A smaller pool was not tried, so no run on one machine has had all 10,240 clients.
