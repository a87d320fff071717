# On many machines

This is a log of runs at the commits that it names. It keeps the words and paths of that time, which
[decision 39](../39-vocabulary-and-layout.md) translates.

One machine cannot show separate clocks, a real partition, or a machine that vanishes. These runs
used virtual machines joined by tunnels: four of 8 cores with a memory node each, and 16 of 4 cores
with 40 clients each. The tunnels run on the machines' own cores and cost more than Keelring does.
Processors can differ by a factor of two between machines, and speeds vary between runs.

Every run is `workloads/tidewell.toml` (640 x 48, the full pool, 82% held) unless it says otherwise,
on servers newly formatted with `--pages 67108864 --shuffle 1`, and with the `share`, `drain` and
`merge` commands of [the lab's reference](../../testing/lab/README.md#on-many-machines). Rates are in millions of
pages a second. Cores are from `/proc/stat`, and round trips are the kernel's estimate for the
clients' own connections in mid-run. The merge allowed for 5 to 11 ms of error between clocks.

**The result:** the peak holds with 0.07% misses, and no fault broke a promise. Four times the peak
did break one, `hung`, and that is fixed below.

## The peak

| Commit | Run | Grabbed, returned | Misses | Worst client, second | p99 | p99.9 | Round trip | Servers' cores (the nodes') | Client machines' cores (Keelring's and the load's) |
|---|---|---|---|---|---|---|---|---|---|
| 278a758 | 30 s | 25.51, 25.51 | 0.056% | 0.11%, 0.06% | 0.9 us | 6.1 us | 1.2 ms | 2.4 (0.4) | 0.9 to 1.6 (0.5 to 0.9) |
| 5e4dbd0 | 60 s, seed 1 | 25.50, 25.50 | 0.072% | 0.11%, 0.08% | 1.1 us | 9.2 us | 1.2 ms | 2.1 to 2.5 (0.4) | 1.0 to 1.6 (0.6 to 1.0) |
| 5e4dbd0 | 60 s, seed 2 | 25.50, 25.50 | 0.070% | 0.11%, 0.08% | 1.1 us | 8.7 us | 1.3 ms | 2.1 to 2.6 (0.4) | 1.0 to 1.6 (0.6 to 1.0) |
| 5e4dbd0 | 60 s, seed 3 | 25.50, 25.50 | 0.074% | 0.14%, 0.08% | 1.2 us | 9.2 us | 1.3 ms | 2.1 to 2.8 (0.4) | 1.1 to 2.0 (0.7 to 1.2) |

None had a violation, and each drain found every page; a drain and its close take about 50 s. Nothing
limits these runs but the offered load. Of 639 million calls a run, at most 32 found the reserve
empty, so the misses are warm grabs that took over 12 us. Even with no fault the tunnels sometimes
stall for a second: ten sessions broke in the last three runs, and were resumed.

## Until throughput stops rising

Ten seconds each, with `--set load.pages_per_s`, and no drain. The 640 clients stay the same. Cores
are a typical machine's. The 10 s runs at f139578 and 5e4dbd0 were built just before those commits
were rebased, and lack the few that came between.

| Commit | Client machines | Offered | Grabbed | Misses | Round trip | A client machine's cores | A server's cores (the node's) | |
|---|---|---|---|---|---|---|---|---|
| dbcd3db | 16 | 51 | 51.0 | 0.07% | 1.7 ms | 1.9 | 2.7 (0.5) | |
| dbcd3db | 16 | 76.5 | 76.0 | 1.2% | 3.9 ms | 2.9 | 2.9 (0.6) | |
| dbcd3db | 16 | 102 | 96.4 | 6.2% | 4.6 ms | 3.3 | 3.0 (0.7) | **5 `hung`** |
| dbcd3db | 16 | 102 | 94.0 | 8.7% | 7.3 ms | 3.2 | 3.0 (0.7) | **1 `hung`**; 6 s, with a control |
| a46f192 | 16 | 102 | 98.9 | 4.4% | 6.4 ms | 3.2 | 3.2 (0.8) | **1 `hung`**; 2 s, instrumented |
| f139578 | 16 | 102 | 98.2 | 4.0% | 8.1 ms | 3.3 | 3.3 (0.8) | |
| 5e4dbd0 | 16 | 102 | 99.3 | 2.3% | 8.4 ms | 3.3 | 3.0 (0.8) | |
| 5e4dbd0 | 16 | 102 | 95.5, 97.2, 92.3 | 5.5%, 5.3%, 6.7% | 10 ms | 3.3 | 3.2 (0.8) | three runs of 2 s |
| f139578 | 32 | 102 | **101.9** | **0.09%** | 14 ms | 1.7 | 3.0 (0.8) | |
| 5e4dbd0 | 32 | 127.5 | 81.2 | 35% | 14 ms | 2.9 | 3.0 (0.8) | |
| f139578 | 32 | 153 | 93.7 | 38% | 16 ms | 3.3 | 3.1 (0.8) | |
| f139578 | 32 | 204 | 127.5 | 37% | 17 ms | 3.3 | 2.9 (0.8) | |
| 5e4dbd0 | 48 | 127.5 | 90.2 | 29% | 21 ms | 1.8 | 2.9 (0.7) | |

Sixteen machines run out of processors at about three times the peak. With 32, four times the peak
is served cleanly, and more machines add nothing. The limit then seems to be each server's tunnel,
which has one thread: the round trip grows from 1 ms to 14 ms and more while the memory node uses
under one core, the client machines are half idle, and atomics are at 8% of the cap.

Past the limit, throughput does not level off but **sags**, to 57 in the worst second at an offer of
127.5. Our guess is that a reserve is sized by the pages handed out, so a client that is being
refused keeps less and makes smaller trades; reserves fell from 4% of the pool to 1%. It is not fixed.

## A slower network

One run of 120 s at dbcd3db, in which the network changed every ten seconds. Each row is the last
seven seconds of its ten. Loss is in each direction, and jitter is a random extra of up to that much.

| Round trip | Grabbed | Misses | p99 |
|---|---|---|---|
| 1 ms, the least there was | 25.5 | 0.06% | 1.0 us |
| 5 ms | 25.5 | 0.08% | 1.0 us |
| 5 ms, jitter 5 ms | 25.5 | 0.07% | 1.0 us |
| 1 ms, 1% loss | 25.5 | 0.14% | 1.0 us |
| 5 ms, jitter 5 ms, 1% loss | 25.5 | 0.10% | 1.0 us |
| 10 ms | 25.5 | 0.07% | 0.9 us |
| 20 ms | 25.5 | 0.09% | 1.0 us |
| 30 ms | 25.3 | 0.37% | 1.3 us |
| 40 ms | 23.9 | 3.1% | 5.2 ms |
| 80 ms | 12.0 | 50% | 5.4 ms |
| 160 ms | 5.4 | 77% | 5.2 ms |
| 1 ms again | 25.5 | 0.06% | 1.0 us |

**The reserve stops hiding the network between 30 and 40 ms,** about where the few round trips of
a trade take most of the 170 ms that it holds. No lease was lost, and there was no violation; this
run had no drain. 62 sessions broke after a second's silence, and all were resumed. A lost packet can
stall a connection for longer than its reserve lasts, so a pool of one server would probably do worse.

## Faults under load

All were caused from outside and declared to the merge, to within 0.3 s. Each run ended with a drain
that found all 268,435,456 pages, and **none had a violation**. Misses are those of the clients that
were not struck; a server's fault excuses nobody.

| Run, at 278a758 | Fault | What happened |
|---|---|---|
| 75 s, 0.055% misses | a client machine is destroyed | its record is gone too, and the merge does without |
| | another loses power | its record is whole to the last second; workers had its pages 4.1 s after expiry, their wait in the ring included |
| | one is paused for 2 s | no lease lost |
| | one is paused for 10 s | all 160 leases lost and told; its clients rejoined |
| | wall clocks jump by +5 h and -7 h, and back, on two servers and four client machines | nothing |
| 80 s, 0.062% misses | a machine is cut off for 10 s: both ways, then only what it sends, then only what it hears | 160 leases lost and told each time; full rate within a second of the end |
| | two machines reach only two of the servers for 10 s | only those leases lost, and the fleet's rate did not fall |
| | four machines are cut off for 2 s | no lease lost |
| 110 s, 70% held, 0.092% misses, worst second 0.16% | a server is cut off for 30 s | full rate throughout; no lease lost; the returns that had waited went in within 2 s |
| | a server is destroyed, and 40 s later a blank machine has its address | refused as blank until it was formatted; all 640 clients lost that lease; full rate throughout |
| | not planned: one machine could not reach one server for 2 s | no lease lost |

After the fixes below, one more run (5e4dbd0, 90 s, 70% held) had faults **on the bad network**: 5 ms,
with 5 ms of jitter and 1% loss throughout, which measured 9.7 ms. A machine lost power, one was
paused for 1.8 s, one for 10 s while another could not hear two servers, a server was cut off for
12 s, and another was paused for 10 s. Misses were 0.17%, and 0.63% in the worst second. Only the long
pause and the cut machine lost leases, and the drain was complete. There was no violation, but the
dead machine's last page reached a worker 4.7 s after expiry, its wait in the ring included.

What these runs could not check: `late_return` needs a dry pool and one table for all clients, so it
was `null` in every one. `late_reclaim` was judged only where machines died. Between machines, double
holds are looked for in one page id of 10,000; within a machine, in all.

## What it found

**The pool could not be aged.** Only the one-machine benchmark shuffled ids. `format` now has
`--shuffle`.

**A close gave up too soon.** The first run was small: four 1-core servers, two client machines, and
an eighth of the fleet and pool (278a758; 3.20 each way, 0.068% misses, no violation). As all clients
closed at once, one server fell silent for a moment, and four clients left their seats to be adopted.
The second that a closing client grants a silent server was counted from the start of the close. So
any close that had lasted a second ended at its first broken session. It now counts from the last
answer (dbcd3db; `a_long_close_outlasts_a_broken_session` fails without that).

**Grabs hung in `malloc`.** With client machines so full that threads ran 1.5 s late, a few grabs
overran their deadline by 0.10 to 0.35 s *more* than they had waited for a core.

- The first guess was that the host had stopped the virtual cores, since `/proc/stat` showed stolen
  time. That was wrong. As a control, threads that only slept and read the clock ran on every core of
  every client machine. None lost 30 ms, and a grab hung all the same.
- A build that counted voluntary context switches around each part of a cold grab caught 16 sleeps,
  in parts that took up to 0.69 s. All were in the three places that allocate: a `Vec` for the one
  page (7), a thread's first load of an `ArcSwap` while wording the refusal (7), and the queue down
  which a refused grab put its pages back (2). Threads share `malloc`'s arenas, and the holder of a
  lock may be waiting for a core.

The first two are gone (f139578). A refused grab now leaves its pages in a fixed
bin (5e4dbd0). Two tests count a grab's allocations, and the
bin has a model like the other hand-offs. The same load had `hung` in three runs of three before, and
in none of five after, the first of which had only f139578. It had always come in the first second of
the warm-up, which the short runs have too. A grab still allocates to name unreachable servers in its
error, to grow the caller's `Vec`, and if more than 8,192 pages are put back at once.

## The harder workloads

At 23ab7c1, on four servers and 24 client machines of 4 cores: one run each, with no drain and no declared
faults, so `lost` and the three kinds of lateness were not judged. Nothing that was judged was violated.

| Workload | Grabbed | p99 | Misses | Worst second | Refused | Reserves | Broken links inferred |
|---|---|---|---|---|---|---|---|
| wide, 20 s | 25.14 | 1.8 us | 0.85% | 2.8% | 1.4 M | 1.8% | 100 |
| scarce, 20 s | 21.76 | 5,243 us | 13% | 46% | 27 M | 0.9% | 13 |
| tidewell-faults, 56 s | 24.87 | 1.2 us | 0.059% | 0.10% | 72 | 1.3% | 1 |

We had put scarce's misses on one machine down to a lack of processors. That is not the whole story: here it
ran well for seven seconds, then missed 8 to 46% in nearly every later one, with the held share still at 97%.
[Bottleneck 4](../27-one-planner-for-all-servers.md) has what we found later.

## With the one planner

At 9b2015c, on four servers and 24 client machines whose least round trip was 3 ms. Every drain found every page, and
nothing that was judged was violated; `late_return` was not judged.

| Workload | Grabbed | p99 | Misses | Worst second | Round trips a second |
|---|---|---|---|---|---|
| tidewell, 30 s | 25.50 | 1.9 us | 0.055% | 0.11% | 44,000 |
| The same for 40 s: a machine loses power, two pause for 2 s, a server is cut off for 8 s | 24.51 | 1.9 us | 0.27% | 1.2%, before any fault | 45,000 |
| scarce, 30 s, twice | 24.80, 24.56 | 2.2 us | 2.3, 3.3% | 9.4, 11.6% | 110,000 |
| wide, 20 s | 18.25 | 5,243 us | 25% | 32% | 179,000 |

Scarce no longer stays down, but still misses. Wide had the polling bug of [bottleneck 4](../27-one-planner-for-all-servers.md), and
was not run again. In all five runs the drain's client **could not close**: it gave up on servers as unreachable with no fault in
force, and left its pages to be adopted. Drains took 83 to 118 s, against 50 before.

## Why the drain could not close

A close had 30 s in all, and then called every unfinished server unreachable. Giving back a whole server takes 2,048 trades
of 32 batches, and each took four round trips. At 3 ms that is 25 s before any work.

We had suspected the new planner. That was wrong: the earlier machines were 1 ms apart, and dc89040 fails alike at 3 ms.
These are single runs of `bench drain` on one machine, with the full pool, four cores, and `memnode --latency-us`:

| Code | Round trip | Taking every page | Closing |
|---|---|---|---|
| ea5d395 | 1 ms | 24 s | 17 s |
| dc89040 | 3 ms | 48 s | **gave up** after 30 s, with 23% left |
| ea5d395 | 3 ms | 51 s | **gave up** after 30 s, with 29% left |
| with no limit on a close that moves | 3 ms | 46 s | 40 s |
| and two round trips a trade | 3 ms | 50 s | 27 s |

- A close now ends early only if a server is silent for a second, or takes no page for 30 s. The second case has an error
  of its own, `Busy(Stalled)`. Giving up on a close that moves saved nothing, since an adopter then did the same work.
- A seat that is being emptied now trades as a serving one does: it draws tickets with the commit, and finishes with the
  next claim. It stops drawing ahead three trades before the end, so it leaves no holes. Adopters use the same code.

Taking is no faster. A trade there gets about 21 batches in a little over three round trips, and a quarter of all trips claim
ledger segments. Only a client that swallows a whole pool would gain from changing that. Across machines, the drains below all closed.

## The last runs

At 5f49a15, on four servers of 8 cores and 24 client machines of 4. These machines were faster than the earlier ones, so the
gains are not all ours. Cores are those of two servers and four client machines, tunnels included. No run had a violation.
Those marked D ended with a drain, which found every page and closed, in 59 to 73 s.

| Run | Grabbed | Misses | Worst second | p99 | Round trip | A server's cores | A client machine's |
|---|---|---|---|---|---|---|---|
| tidewell, 30 s, seed 1, D | 25.51 | 0.020% | 0.02% | 0.9 us | 1.2 ms | 1.5 | 0.5 to 0.8 |
| seed 2 | 25.51 | 0.023% | 0.03% | 1.0 us | 1.2 ms | 1.7 | 0.6 to 0.9 |
| seed 3 | 25.49 | 0.024% | 0.03% | 1.1 us | 1.2 ms | 1.4 to 1.7 | 0.6 to 0.9 |
| scarce, 30 s | 25.47 | 0.14% | 1.9% | 1.1 us | 2.0 ms | 2.0 to 2.3 | 1.0 to 1.4 |
| wide, 30 s, D | 25.50 | 0.074% | 0.09% | 1.5 us | 3.6 ms | 2.4 to 2.6 | 1.1 to 1.7 |
| tidewell at 102 M/s, 16 s, 23 machines | 102.0 | 0.064% | 0.08% | 0.8 us | 2.3 ms | 2.2 to 2.5 | 1.7 to 2.3 |
| The same at 153 M/s | 153.1 | 0.075% | 0.14% | 0.7 us | 5.0 ms | 2.2 to 2.6 | 2.0 to 3.2 |
| Clients' faults, 100 s, D | 24.16 | 0.024% | 0.03% | 1.0 us | 1.3 ms | 1.6 | 0.5 to 0.8 |
| Servers' faults on a bad network, 120 s, 68% held, D | 24.45 | 0.059% | 0.15% | 0.9 us | 8.2 ms | 1.6 to 1.7 | 0.5 to 0.9 |

- **Clients' faults:** machines were paused for 1.8 s and for 10 s, and one lost power. One each was cut off for 10 s both
  ways, in what it sends, and in what it hears. Two reached only two servers for 10 s. Wall clocks jumped by +5 h and -7 h,
  and back, on two servers and four client machines.
- **Servers' faults**, with 5 ms, 5 ms of jitter and 1% loss throughout: a server was cut off for 30 s. A client machine was
  destroyed. Then a server was, and 46 s later a blank one had its address and was formatted.

Six times the peak did not reach the limit this time, so we cannot say whether throughput still sags beyond it.
`late_return` was judged in none of these runs, and `late_reclaim` only under the clients' faults. The merge inferred cuts that we
had not made, and gives the allocator the benefit of those: 100 in wide, 85 on the bad network, and at most 8 elsewhere.
