# Tidewell's fleet on many machines, and the 640 machines that we could not get

**Status:** partly done. The run on 640 machines could not be started. The commands are in [workloads.md](../docs/workloads.md#on-many-machines).

## The problem

Every earlier figure for the peak wakes a thread for 256 pages at a time, so only one grab in a hundred finds cold caches. At one page a wake-up, the peak is 25 million wake-ups a second,
and that needs hundreds of cores. We wanted 640 machines with one client each.

All machines here are virtual, with AMD EPYC cores. They are joined by tunnels that run on the machines' own cores. Processors differ by up to a factor of two between machines.

## The rehearsal

The rehearsal ran the library of a64cfed, which is before clients reused their own returns.

**One core carries one client.** Four machines of one core each ran one of Tidewell's clients, at one page a wake-up, for 10 s against the full pool.

| Wake-ups a second | p99 through C, us | Misses through C, % | p99 of the allocator that does nothing | Its misses |
|---|---|---|---|---|
| 20,000 | 0.86 | 0.065 | 0.30 | 0.005 |
| 27,000 | 0.51 | 0.016 | 0.34 | 0.009 |
| 52,000 | 0.77 | 0.121 | 0.54 | 0.076 |
| 60,000 | 0.45 | 0.039 | 0.35 | 0.031 |

The busiest machine used 0.4 of its core, and its tunnel used 0.02. Two later checks of the same kind missed 0.047% (d209c4a) and 0.048% (c885e81, with a server's restart).

**The servers carry the whole fleet.** Eight machines of 4 cores ran 640 clients of 8 threads through C, at 256 pages a wake-up, against servers of 8 cores.
At the peak a server used 1.6 cores. The memory node had 0.3 of those, and the tunnel's one thread had 0.5.

| Run | M pages/s | p99, us | Misses, % | Worst second, % | |
|---|---|---|---|---|---|
| The peak, 30 s | 25.5 | | 0.08 | 0.08 | |
| A step from idleness, 10 s | 25.6 | 2.0 | 0.086 | 0.12 | |
| A server's process is down for 3 s | 25.5 | 2.3 | 0.090 | 0.12 | 2% of grabs were late. |
| One machine of the eight loses power | 22.3 afterwards | 2.0 | 0.073 | 0.096 | Its 80 clients' pages were back within 1.1 s of the leases' expiry. |
| A server is added, and another is drained | 25.5 | 1.9 | 0.074 | 0.085 | |
| A server gets 100 to 150 ms of delay and 5% loss, for 20 s | 25.3 | 2.0 | 0.81 | **6.3** | This led to [decision 90](90-a-slow-server-is-still-asked-for-pages.md). |
| A dry pool, 20 s | 18.9 | 2.0 | 25 | 100 | Misses were back at 0.16% two seconds after the demand fell. |

No run had a violation, and one drain after all of them found every page. [The Dask shuffle](../docs/dask.md#on-several-machines) ran on the same machines.
Its first eight runs gave no result, because the job did not create its folder for results, and our script lost the time of a ninth.

The rehearsal changed the benchmark in three ways (540a86b). A large fleet now shakes hands with each server about once a second, because five handshakes a second from 640 machines would have cost
a server about as much as the load does. A workload may count a server that is added later. And a merge can be told that a server was slow.

## The 640 machines

We asked for 640 machines of one core and seven larger ones. After fifteen minutes the provider answered that it could start none, and that we should ask for fewer later.
