# Tidewell's fleet on many machines, and the 640 machines that we could not get

**Status:** partly done. The run on 640 machines could not be started, so the 640 clients ran on 160 machines. The targets were met, except with a slow server. The commands are in [the lab's reference](../testing/lab/README.md#on-many-machines).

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

No run had a violation, and one drain after all of them found every page. [The Dask shuffle](88-the-dask-driver-keeps-the-references.md#on-several-machines) ran on the same machines.
Its first eight runs gave no result, because the job did not create its folder for results, and our script lost the time of a ninth.

The rehearsal changed the benchmark in three ways (540a86b). A large fleet now shakes hands with each server about once a second, because five handshakes a second from 640 machines would have cost
a server about as much as the load does. A workload may count a server that is added later. And a merge can be told that a server was slow.

## The 640 machines

We asked for 640 machines of one core and seven larger ones. After fifteen minutes the provider answered that it could start none, and that we should ask for fewer later.
We asked once more, for 160 machines of 3 cores, and got them. We do not know how many more we could have had.

## The runs on 160 machines

These runs are of c83dcf3. Each machine had **four clients of 48 threads**, and each server had 8 cores. Two wardens ran on a further machine.

    keelring-lab bench share workloads/tidewell.toml --with workloads/one-page.toml --via c \
        --set pool.wardens=0 --seconds 30 --seed N --machines 160 --machine M --start-at T --record M.gz

The step and the dry pool used `step.toml` and `dry.toml` in place of `tidewell.toml`. All runs used one pool, which was formatted once. The times are in microseconds, and the misses in percent.

| Run | M pages/s grabbed | p99 | p99.9 | Misses | Worst second | Worst client | Round trips a second |
|---|---|---|---|---|---|---|---|
| The peak, seed 1 | This run never began, because our command reached the machines after its start time. | | | | | | |
| The peak, seed 2 | 25.50 | 0.80 | 31 | 0.176 | 0.187 | 0.56 | 38,000 |
| The peak, seed 3 | 25.50 | 0.80 | 31 | 0.177 | 0.187 | 0.60 | 38,500 |
| The peak, seed 4 | 25.50 | 0.83 | 32 | 0.186 | 0.197 | 0.67 | 39,000 |
| An allocator that does nothing | 25.50 | 0.35 | 0.74 | 0.066 | 0.072 | 0.22 | |
| A step from idleness, 10 s | 25.50 | 0.83 | 33 | 0.189 | 0.210 | 0.66 | 44,600 |
| A server's process is killed, and is down for 3 s | 25.50 | 0.80 | 31 | 0.179 | 0.195 | 0.51 | 39,200 |
| 16 machines lose power at once | 22.9 afterwards | 0.80 | 31 | 0.175 | 0.187 | 0.60 | 33,600 |
| A server is added, and another is drained | 25.50 | 0.83 | 31 | 0.180 | 0.192 | 0.60 | |
| A server gets 100 to 150 ms of delay and 5% loss, for 20 s of 40 | 25.31 | 0.93 | 5,243 | 0.97 | **6.2** | **4.2** | 53,700 |
| A dry pool, 20 s | 16.6 | 1.09 | 45 | 35 | 100 | 37 | 52,500 |

- **Returns.** At the peak, 25.1 to 25.4 M pages a second reached the ring. Clients may reuse the other returns themselves.
- **The network.** An idle round trip took 1.8 ms in the median and 10 ms at the 99th percentile, in 6,400 probes. Under the peak, the kernel's estimate for the clients' connections had medians of 1.9 to 4.9 ms.
  The tunnel's process cost a client machine 0.05 of the 1.0 cores that it used. A server used 2.0 cores, of which the tunnel had 0.55 and the memory node 0.3. All background threads together used 5 cores.
- **The power loss.** The 64 dead clients' seats were gone 5.4 s after the loss, which is at most 1.4 s after their leases expired.
- **The drained server** went from 43 M held pages to 9 M in 26 s.
- **The dry pool** refused every grab for six seconds, because nobody returned a page. One second after the clients began to return pages, misses were back at 0.19%.

**No run had a violation, and no client lost a lease while it worked.** One drain after these runs found every page of the five servers. The last run of the peak came after that drain.
These runs could not check `late_return`. They checked `late_reclaim` only after the power loss, and `guessed` only in the restart. Between machines, double holds are looked for in one page id of 10,000.

The same machines then ran [ten million seeds of the simulator](runs/simulator.md#ten-million-seeds).

## What is open

- **A slow and lossy server still causes misses.** The fleet was fine for 13 s, and then missed 1.3 to 6.2% in each of eight seconds, mostly by refusals. In the rehearsal the misses began after 11 s.
  So decision 90 has not cured this on real machines. Our guess is still that free pages collect on the slow server, but we did not record each server's free pages.
- **When all 640 clients close at once, 150 to 180 sessions break in most runs.** Their servers give no answer for a second, while 220 M pages come back. The merge takes those silences for cuts, and infers 116 to 206 in a run.
  One of about 5,700 closes failed as unreachable, and the drain found its pages later.
- **Three closing clients logged that a lease had expired**, only 1.7 to 2.2 s after its last renewal. Their workers had stopped by then, so the checker did not judge it. No warden logged a reclaim at the time of the first case.
  We think that the client's own last CAS had freed the seat and its reply was lost, so that the message is wrong. We have not shown that.
- None of these three has a simulator case or a fault test yet.
