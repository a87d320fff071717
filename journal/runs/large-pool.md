# The large pool

The final build is in [the second series](#a-second-series). The first series lost [far more leases](../650-overload-costs-no-lease.md#the-problem) than its table shows.

## The question, written before any machine was borrowed

One machine of 32 cores is nearly full with `wide`, which has 2,560 clients and 25 M pages/s. The large pool has four times as much of each.
So one machine can show a slice at true rates, or all clients at a low rate, but it cannot answer this:

**Does the whole fleet of 10,240 clients hold 100 M pages/s while an eighth of the machines falls silent, and when they return?**

A slice of 320 clients at 3.2 M pages/s took 2.3 cores, so the clients need about 75 cores, and [their tunnels](many-machines.md) about 40 more. Each server needs a machine, since a tunnel has one thread.
The smallest cluster that leaves any slack is thus 32 servers of 3 cores, 24 machines of 8 cores for the clients, and three wardens of 2 cores: 294 cores.

## The answer

**The fleet holds its rate, but no run met the targets for misses and refusals, and every run had a client that lost a lease without an excuse.** No page was held twice or corrupted, and the three final counts found none lost.

In runs 3 to 5 the fleet grabbed 100 M pages/s. During the silence the survivors grabbed 82 to 91 M, as their share of the skewed load moved. The fleet was back at 100 M about 15 s after the return.

## The set-up

**The fabric is emulated:** the verbs run over TCP, through tunnels that use the virtual machines' own cores. The hosts are shared, and their processors differ. The least round trip was 2 ms.

The pool had 32 servers of 512 GiB in eight racks, aged and 82% held. The regions are sparse, since only the sampled pages are written. Each client is a process of 8 workers, which grab 256 pages each time that they wake, through Rust.
Run 1 had 24 machines for clients. That was too little memory, so the others had 32, and 358 cores in all. From run 3, the clients could not raise their priority.

    keelring format --server $N --force --pages 134217728 --shuffle 1
    keelring-lab bench share workloads/large-pool.toml --seconds 65 --spread --count-after 22 \
        --machine $M --machines 32 --start-at $START --record $M.gz

About 14 s into a run, one rack and four machines of clients lost all their packets for 20 s. At about 50 s, all three wardens lost their power for 5 s. Run 2 had 25 s of silence, in 75 s.

## The runs

Run 1, of e028692d, fell in [a storm of reclaims](../560-a-storm-of-reclaims.md) before its load began. The other builds had uncommitted changes, so only their differences are given.

| Run | What was new |
|---|---|
| 2 | The reclaims are spread. |
| 3 | [Clients stay at home](../561-a-client-stays-at-home.md) through jitter. |
| 4 | Returning clients take few seats, and [light clients make fewer round trips](../571-the-lists-beyond-two-a-visit.md). |
| 5 | The same build and machines, with seed 2, and a tenth as many pages written. |
| 6 | Clients leave the quarantines to restarted wardens. This is close to c2afce60, on slower machines. |

The shares of calls are those of the survivors, in percent.

| | Target | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Pages written and read back, one in | | 10,000 | 10,000 | 10,000 | 100,000 | 10,000 |
| Such a round trip under load: median; p99, ms | | 8.9; 226 | 3.8; 67 | 2.8; 126 | 4.5; 101 | 8.9; 210 |
| Grabbed; returned to the ring, M pages/s over the whole run | | 90; 83 | 94; 87 | 93; 88 | 95; 87 | 85; 74 |
| Missed | 0.1 | **0.84** | **0.15** | **0.70** | **0.50** | **0.80** |
| In the worst second | 1 | **9.3** | **1.9** | **1.7** | **5.2** | **4.0** |
| By the worst client with 1,000 grabs | 1 | **95** | **21** | **100** | **63** | **72** |
| A grab's p99, us | 12 | 1.7 | 1.8 | 1.2 | 1.2 | 1.3 |
| Grabs over 1 ms | 0.1 | 0.003 | 0.001 | 0.003 | 0.002 | 0.002 |
| Returns over 1 ms, with a whole run's as one call | 0.1 | **0.26** | 0.06 | 0.05 | 0.09 | 0.09 |
| Grabs over 50 ms late | 1 | **6.4** | 0.87 | **1.4** | **1.3** | **4.4** |
| Refused | 0.01 | **0.017** | **0.034** | **0.36** | **0.20** | **0.14** |
| Returns through the ring | 90 | 92 | 95 | 96 | 94 | **89** |
| The pool in reserves | 4 | 2.9 | 2.8 | 2.7 | 2.8 | 2.8 |
| A client's connections, with the dials of those cut off | 16 | **21** | **16.7** | 15.8 | 9.7 | **18** |
| Its round trips a second | | 41 | 25 | 21 | 24 | 32 |
| The busiest server, over the mean | 2 | 1.2 | 1.2 | 1.2 | 1.3 | 1.2 |
| Clients that had used the lost rack | 50 | **53** | 34 | 26 | 28 | 38 |
| A brief client's `connect`: median; longest, s | 2 | 0.24; **2.6** | 0.11; 1.2 | 0.07; **3.1** | 0.15; 1.8 | 0.25; 1.8 |
| Its `close` | 1 | 0.17; **4.4** | 0.06; **1.5** | 0.04; **3.9** | 0.08; **1.5** | 0.19; **3.6** |
| The longest `connect` when the whole fleet starts, s | 0.5 | **0.7** | **1.1** | **1.6** | **0.9** | **4.8** |
| Background cores | | 71 | 44 | 40 | 47 | 54 |
| `lost`, among all 4,294,967,296 pages | 0 | not judged | 0 | 0 | 0 | not judged |
| `evicted` | 0 | **9** | **23** | **4** | **1** | **1** |
| `starved` | 0 | 0 | **2** | 0 | 0 | 0 |
| From the wardens' restart to their next decision, s | | 1.9 | 2.1 | 1.5 | 2.2 | 3.4 |

In every run, a limit that was set just before the power cut was still there. A warden used 0.17 cores in run 4, and 0.6 in its busiest second. The default of 4,096 seats was enough: the seven servers that we looked at in run 3 used under 1,900.

## Where the misses were

- **Most were on a few machines.** The median machine missed 0.04% in runs 4 and 5. An allocator that does nothing missed 0.008% on run 3's machines, in 20 s without faults.
- **Run 3:** mostly the few busiest clients. Their threads fell a second behind as the rack fell silent, probably while they waited for its pages.
- **Run 4:** one machine missed 19%. Its host took 3.5 of its 8 cores, and its round trip was 92 ms. The other 27 missed 0.053%, and 0.19% in their worst second, with 0.010% refused and 0.31% late. We chose that subset afterwards, so it is no result.
- **Run 5:** the worst seconds came when clients ended the quarantines in place of the restarted wardens. The background threads went from 45 cores to 72. Run 6 has no such rise.
- **Run 6:** three machines were far too slow for their clients, even while those were idle. One could not fill, so only 97% of the load was offered and 78% held. Another missed 93% and never finished, so the report counts it as killed and **leaves its misses out**. Such machines lose leases again and again, and the reclaims cost the others.

## The violations

- The evictions that the reports name were on overloaded machines: those that had just returned in runs 2 and 3, and among those that missed most in runs 4 to 6.
  We traced run 3's, where handshakes between that machine and that server took up to 3 s. The others are not traced. They count as violations.
- Run 3's `starved` was [the lab's own fault](../562-counting-and-watching-a-large-pool.md).

## What these runs do not show

- `late_return` and `late_reclaim` were not judged. Slow handshakes count as cuts, and some page had an excuse at all times.
- The returning clients lost their pages and refilled slowly, so the pool was only 71 to 75% held in the last 25 s of runs 3 to 5.
- One or two brief clients on each machine could not close when the rack fell silent. Those count as crashed, so their grabs are left out.
- No run had parcels, a drain or a removal. Spark was not timed.

## The cost

Five clusters took 270 core-hours. About 60 of those were wasted, while we waited for a merge that did not end.

## On one machine

One of 32 small servers was drained, removed and added again, under 80 clients and 3 M pages/s on five busy cores. In 45 s, 0.10% of the grabs were missed, as before the drain, and 0.11% in the worst second. Four of 56 M were refused, and nothing was violated.
`whole-fleet`, which has all 10,240 clients on one machine, has not been run.

# A second series

## The question and the rule, written before any machine was borrowed

On one machine, [a stalled or overloaded client machine no longer drowns in its own dials](../650-overload-costs-no-lease.md). That machine had 200 clients and servers that were nearly idle.

**With those changes, does the whole fleet keep its leases and meet the targets, through the same silence?**

The shape and the workload stay as they were. A machine whose host takes half of its cores cannot carry its share with any allocator, so we start a few too many, and choose before any run.
For 12 s, every machine runs threads that wake often and together ask for half of its cores. No allocator takes part. We keep the 32 servers and the 32 machines of clients from which the hosts stole the least time, and give up the rest.
After that no machine is left out of any figure, and every run is reported. A lost lease counts even if the checker excuses it by starvation or by slow handshakes.

**A further question, written after run 7:** its clients' machines were three quarters full, and a client's pages spread from two servers to four within seconds, which one machine does not show.
Which rule spreads them, and do 48 machines of clients, with servers of 4 cores, leave enough slack? The choice of machines is made in the same way.

**The last question, written after run 8:** does the final build repeat that run, with seeds 1 to 3 on one cluster of the same shape, and with the final count?
We start 38 servers and 56 machines of clients, and keep 32 and 48 by the same rule.

## What the second series showed

**In three runs of the final build, the fleet held its rate, broke no promise, and lost no lease but those of the clients that were cut off. Two runs met the target of 0.1%, and none met every target.**
The worst client and the longest `close` missed theirs in all three. The fleet was back at 100 M pages/s about 3 s after the return.

The gain over the first series is not the code's alone. Runs 8 to 11 had 518 cores in place of 358, and the worst machines were given up beforehand.
Run 7 had the old shape and most of the new code. It lost far fewer leases than run 6, whose machines were slow too, but missed more.

The fabric is emulated, as before, with a least round trip of 2 ms. One page in 10,000 is written and read back. The clients use Rust, have no privileges, and grab 256 pages at each wake-up.
One rack and an eighth of the clients' machines fell silent from 14 to 34 s, and all wardens lost their power from 50 to 55 s. Runs 9 to 11 followed each other on one pool, with `--count-after 25`.
A start before run 7 ended at once, because our script did not wait for the format.

| | Target | 7 | 8 | 9 | 10 | 11 |
|---|---|---|---|---|---|---|
| Build; seed | | 7c498dc3; 1 | a draft with logging; 1 | 35f86110; 1 | 35f86110; 2 | 35f86110; 3 |
| Machines of clients; a server's cores | | 32; 3 | 48; 4 | 48; 4 | 48; 4 | 48; 4 |
| Most stolen in the calibration: kept; given up, % | | 28; 58 | 18; 38 | 21; 59 | the same | the same |
| A write or read under load: median; p99, ms | | 14; 210 | 2.4; 19 | 2.2; 38 | 2.5; 42 | 2.4; 36 |
| Grabbed; returned to the ring, M pages/s over the whole run | | 93; 77 | 94; 91 | 96; 91 | 96; 91 | 96; 92 |
| Missed | 0.1 | **1.45** | 0.041 | 0.040 | **0.25** | 0.065 |
| In the worst second | 1 | **5.6** | 0.54 | 0.24 | **3.4** | 0.40 |
| By the worst client with 1,000 grabs | 1 | **84** | **7.5** | **24** | **62** | **26** |
| A grab's p99, us | 12 | 1.4 | 1.2 | 1.2 | 1.2 | 1.2 |
| Grabs over 1 ms | 0.1 | 0.003 | 0.0002 | 0.0003 | 0.0004 | 0.0004 |
| Returns over 1 ms | 0.1 | **0.15** | 0.012 | 0.019 | 0.023 | 0.021 |
| Grabs over 50 ms late | 1 | **7.4** | 0.30 | 0.55 | **1.15** | 0.44 |
| Refused | 0.01 | **0.18** | 0.008 | 0.003 | 0.002 | **0.021** |
| Returns through the ring | 90 | **84** | 98 | 97 | 97 | 97 |
| The pool in reserves | 4 | 2.9 | 2.8 | 2.8 | 2.8 | 2.9 |
| A client's connections | 16 | **16.9** | 13.9 | 14.5 | 14.8 | 14.4 |
| Its round trips a second | | 44 | 20 | 24 | 25 | 21 |
| The busiest server, over the mean | 2 | 1.3 | 1.2 | 1.2 | 1.2 | 1.2 |
| Clients that had used the lost rack | 50 | 48 | 29 | 33 | 36 | 31 |
| A brief client's `connect`: median; longest, s | 2 | 0.30; **2.9** | 0.06; 0.5 | 0.07; 0.8 | 0.09; 0.9 | 0.07; 1.3 |
| Its `close` | 1 | 0.31; **3.9** | 0.03; 0.4 | 0.04; **1.3** | 0.05; **1.8** | 0.04; **1.2** |
| The longest `connect` when the whole fleet starts, s | 0.5 | **0.9** | **1.6** | **1.2** | **1.3** | **1.4** |
| Background cores | | 71 | 36 | 40 | 42 | 37 |
| Leases lost that the cut does not explain | 0 | **19 or more** | 0 | 0 | 0 | 0 |
| `lost` | 0 | **50 M**, see below | not judged | 0 | 0 | 0 |
| `double_hold` | 0 | 0 | **158,957**, see below | 0 | 0 | 0 |
| From the wardens' restart to their next decision, s | | 2.3 | 0.6 | 0.7 | 2.2 | 0.7 |

In every run, a limit that was set just before the power cut was still there. No page was corrupted.

## The violations of runs 7 and 8

- **Run 7's leases.** Two belonged to background threads that waited 6 and 8 s of 8 for a core. The others were new leases on the returning machines, [probably lost to our own log](../650-overload-costs-no-lease.md#wrong-guesses).
  We counted those in the logs of two machines. The checker convicted two, and saw only two more as caused by overload: a lease that never served looks to it like one that the cut ended. For runs 8 to 11, we searched every log.
- **Run 7's `lost`** was nearly all on one server, whose host took half of its cores. We believe that the drain had not finished there, but the cluster was gone before we could check. A machine whose drain is not dry now says so, and `lost` is then not judged.
- **Run 8's `double_hold` was the lab's bug.** Workers on the returning machines panicked, and so dropped their pages without telling the ownership table. Every client that was said to have had such a page had panicked. Those machines' records end without a close, and they offered less load after the return.

## Where the final runs missed

- About 0.035% of the grabs were slow, on every machine and at all times.
- **Run 10:** nearly all the rest were dropped on one machine, from 20 to 25 s, because its threads were over a second behind. That is one turn of the busiest client, which makes 740 blocking transfers a second on eight threads, and cannot keep up if those take 11 ms. We did not trace it further.
- **Run 11:** the same machine had 99.9% of the refusals, mostly in the first 8 s, and it froze five times in that run.
- **Run 9:** one client had 85% of the refusals, in the second after the reclaims.

## What the second series does not show

- `late_return` and `late_reclaim` were not judged in the final runs.
- The returning clients still refill slowly, so the pool was 72 to 76% held in the last 30 s. Their grabs are served, but the workload lets a client grab only at its usual rate.
- 45 to 57 brief clients in each run could not close. They count as crashed, so their grabs are left out.
- No run had parcels, a drain or a removal.

The series took about 210 core-hours on three clusters.

## One server, and the whole fleet on one machine

These ran on 32 quiet cores, with 92aec8ae. In one run of `fan-in`, one server of 512 GiB had 1,280 clients, of which 160 were killed.
It missed 0.035%, and 0.044% in its worst second, refused nothing, and broke no promise. The background took 1.05 cores, and the server 0.31.

**`whole-fleet` did not finish** within our limit of 185 s, in either of two tries. A later try showed that it runs out of 128 GiB of memory at about client 8,400.
