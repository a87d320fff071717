# Where the time goes

## The question, written before any machine was borrowed

One machine cannot hold the large pool's 10,240 clients. The last runs on many machines had an older control plane, a pool that was only 82% held, and no account of the machines' time.

**At full size, which machines are last and why, and what gives way first: at 95% and 99% held, at twice the load, and on 400 servers?**

The smallest cluster that carried this load before had 32 servers of 4 cores, 48 machines of clients with 8 cores, and three wardens of 2 cores. No machine is left out this time, since the slow ones are part of the question.

## The first table

These runs are of a11efbda, with `workloads/large-pool.toml` at its full size: 10,240 clients, 32 servers of 512 GiB in eight racks, and 100 M pages/s.
The verbs are emulated over TCP, through tunnels that use the virtual machines' own cores. The least round trip is 2 ms, and the hosts are shared. One page in 100,000 is written and read back.
[`scripts/time-table`](../scripts/time-table) measured the machines' time from the kernel's accounts, once a second.

The load is open-loop, so a run always lasts as long as it is told to. What can be long is a grab, and the fleet's start and end.
The **limit** is the same load on the same machines through an allocator that does nothing (`--via nothing`).

| | The limit | 82% held, with an eighth silent for 20 of 50 s | 95% held, no fault (30 s; 20 s) |
|---|---|---|---|
| **Missed grabs, all survivors** | 0.0074%, see below | **0.105%** | **24.8%; 20.2%** |
| Of those: slow, refused, dropped | 0.0074, 0, 0 | 0.045, 0.036, 0.024 | 0.09, 15.9, 8.8 |
| Pages grabbed a second | 98.5 M | 93.2 M | 67.1 M; 72.5 M |
| A grab: typical; the slowest 1% | 0.03; 0.29 us | 0.05; 1.2 us | 0.05; 1.4 us |
| The first grab after a wake-up, likewise | 0.37; 0.9 us | 2.2; 17 us | 2.0; 7,900 us |
| A write or a read, likewise | 2 ms, one round trip | 4.7; 201 ms | 36; 2,550 ms |
| Start and fill: half of the machines; 90%; the last | 1.7; 2.7; 12.4 s | 7.7; 12.0; 51 s | 6.7; 12.0; 50 s |
| Close, likewise | 0.6; 0.7; 0.9 s | 4.8; 5.8; 8.0 s | 3.5; 4.0; 5.1 s |
| Missed by a machine, likewise | 0.007; 0.011; 100% | 0.046; 43; 64% | 22; 39; 60% |
| A client's round trips a second; its connections | 0 | 33; 12 | 126; 19 |
| The clients' machines: computing in our programs | 9% | 22% | 40% |
| In their system calls, mostly sending | 5% | 12% | 20% |
| In the tunnels and interrupts | 3% | 12% | 21% |
| On disk | 0 | 0 | 0 |
| Waiting for the host to give the core back | 9% | 13% | 10% |
| Idle: waiting for the next scheduled grab, or for an answer | 74% | 41% | 8% |
| The share of the time in which a thread there waits for a core | 5% | 32% | 87% |
| The servers' machines: the node; the tunnel; the host; idle | | 6; 33; 12; 49% | 12; 43; 9; 37% |
| The wardens' machines, likewise | | 24; 39; 29; 8% | 22; 47; 25; 7% |

The limit's misses leave out one machine, which dropped all of its grabs. With it they are 0.40%. In the last column, the three rows for single machines are of the second run, and a single figure elsewhere is of the first.
No run had a double hold, a corrupt page or an eviction. `lost` was not judged, because the same machine never finished.

### Why the last ones were last

- **One machine was last in every run,** the limit's included. Its host took 50 to 63% of its cores, and it could not fill. That is a slower machine, and no allocator helps it.
- **At 82%, the rest of the tail is the fault.** Six of 48 machines were cut off for 20 s, and missed about 43%. The survivors' figure leaves those out.
  The median machine missed 0.046%, nearly all of it in warm grabs that took over 12 us. That is six times the limit. A thread's first grab after a wake-up takes 2.2 us there, so an interrupt is six times as likely to fall into it.
- **At 95% there is no tail, because every machine is too busy.** The background threads took 168 of the 384 cores, at 130 us for each round trip. Their profile is flat: no function has over 3%.
  So the cure is fewer round trips, and not cheaper ones. [The next entry](1161-free-pages-collect-on-slow-servers.md) has their cause.

A third run at 95% had 16,382 seats on each server in place of 4,096, since we guessed that the seats had run out. It was worse: 60% missed, the fill was not over when the load began, and the checker found one starved client.
Twice the load and 400 servers were not run on this cluster, since the pool had already given way. It cost 130 core-hours.

## The second question, written before the second cluster

The simulator says that the changes of [850](850-the-main-job-on-a-full-pool.md), [1020](1020-one-measure-of-health.md) and [1161](1161-free-pages-collect-on-slow-servers.md) cut the round trips at 95% to a third. It has no processors that could fill.

**Does the same fleet now hold at 95%, and what gives way next, at 99% or on 400 servers?**

## The second table

**It does not hold yet.** This was another cluster of the same shape, with a least round trip of 3 ms, and with TLS off. The build was close to eb7703b2, and borrowed from sick servers below 8% of spare pages.

| | 95% held, 30 s | The same with the seven slowest servers drained, and 25/32 of the pages and the load, 20 s |
|---|---|---|
| Missed: slow, refused, dropped | **21.1%**: 0.09, 7.7, 13.4 | **2.4%**: 0.08, 0.9, 1.4 |
| Missed by a machine: half; 90%; the last | 26; 48; 100% | 1.1; 14; 94% |
| Start and fill, likewise | 8.8; 42; 50 s | 6.6; 8.6; 40 s |
| A grab: typical; the slowest 1% | 0.05; 1.3 us | 0.05; 1.2 us |
| A client's round trips a second; returns through the ring | 128; 42% | 111; 17% |
| The clients' machines: our programs; their system calls; tunnels; the host; idle | 41; 20; 21; 10; 8% | 36; 17; 20; 9; 17% |
| Machines that had not closed in time, and whose clients count as killed | 10 | 4 |

The last machine's host again took half of its cores. No promise was seen to break.

In both runs the fill itself left the servers uneven, since a fleet that grabs 95% of a pool in seconds gets most from whichever servers answer soonest. With seven servers drained, three others took their part.
Five rich servers had all or most of their 4,096 seats taken. The others had under 1% free, and a client beside such rings made over 100 round trips a second although it lived on its own returns. It also dialled twice a second.
The simulator had recovered from the same start, because its slow servers have no limit, and its clients need no processor.

On 400 servers of 41 GiB, thirteen or twelve to a machine, `format --shuffle` took 100 s from one machine. A run at 82% held followed, with TLS, **but we gave the cluster back before we saw that its report had not been fetched.**
Only a profile of one machine of clients is left. It was 53% idle, and the background threads had 12% of its time, against about 15% on 32 servers. The leader's machine was 68% idle. This cluster cost 88 core-hours.

## The third question, written before the third cluster

A light client beside dry rings now makes about 40 round trips a second in the simulator, in place of 77 to 111.

**Is that enough for the fleet to hold at 95%? Does 82% still hold through a silent eighth, and what does the run on 400 servers show?**

## The third table

**On 32 servers the fleet now holds at 95%, though not within the target. On 400 it does not, and the return from a silence has become worse.**
This is 0108e6b3, on a third cluster of the same shape. Each column is one run. These hosts were kinder: the worst took 28 to 36% of a machine's cores, and not half. So a part of the gain may be theirs.

| | 95% held, 30 s | 82% held, with an eighth silent for 20 of 50 s | 95% held on 400 servers, in TLS, 25 s |
|---|---|---|---|
| **Missed grabs, all survivors** (the limit is 0.0074%) | **0.31%** | **0.61%** | not merged in time |
| Of those: slow, refused, dropped | 0.061, 0.009, 0.24 | 0.051, 0.24, 0.32 | |
| By period | 1.4% in the first 5 s, and 0.06% in the last 15 | 0.04% before, 0.06% during the silence, and 1.9% after it | |
| Pages grabbed a second | 98.7 M | 94.2 M | |
| A grab: typical; the slowest 1% | 0.05; 1.1 us | 0.05; 1.3 us | |
| A write or a read, likewise | 7.9; 419 ms | 5.8; 235 ms | |
| Start and fill: half of the machines; 90%; the last | 9.5; 12.3; 35 s | 7.5; 9.7; 13.3 s | 12; 34; 37 s |
| Close, likewise | 3.9; 4.3; 5.0 s | 4.7; 5.2; 6.4 s | most were stopped first |
| Missed by a machine, likewise | 0.063; 0.72; 28% | 0.33; 43; 52% | **17; 51; 77%** |
| A client's round trips a second; its connections | 68; 12 | 41; 14 | |
| Dials a second from one machine of 213 clients, the lab's own included | 204 | 135 | 5,288 |
| Returns through the ring | 52% | 91% | |
| The clients' machines: our programs; their system calls; tunnels; the host; idle | 28; 13; 18; 8; 33% | 25; 13; 16; 6; 41% | 38; 24; 19; 9; 10% |

No machine used its disk. The two merged runs had no violation, and the second counted all 4,294,967,296 pages, with none lost.

At 95%, the last three machines had 2.3 to 3 background cores against a mean of 2, and only 7 to 11% of their time was idle. The very last needed 35 s to fill, and began late. So they were last because they were slower, and had no slack.
This cluster cost 120 core-hours.

## What stands in the way

- **Warm grabs alone miss 0.04 to 0.06%, which is six to eight times the limit.** A thread's first grab after a wake-up takes 2.2 us against the limit's 0.37, since its caches are cold. To come within twice the limit, that call must touch less memory.
- **A round trip costs these machines 130 to 180 us,** so the fleet is full at about 110 a second for each client. At 95% a client makes 68, against 23 in a calm pool.
- **When the silent eighth returned, the round trips rose from 28 to between 60 and 88, and stayed there for the remaining 15 s.** At a11efbda they rose to 56, and were back at 35 within 7 s. We have not traced that. The new measure of health is the first suspect, since it keeps clients off servers that have just stalled.
- **On 400 servers at 95%, each client dialled 25 times a second.** Probably every client keeps opening whichever of 400 servers the board shows as richest, and leaves it a second later. The simulator has no case of that shape, since a slice with enough clients for 400 servers is too large for it.

## The fourth question, written before the fourth cluster

With a limit on the clients' processors, the simulator shows both failures as collapses by congestion, and [recovers from them now](1220-openings-follow-their-answers.md). Its costs are guesses.

**Does the real fleet now hold on 400 servers, at 95% and through a silent eighth? Is the return from a silence short again on 32?**

## The fourth table

**The storm of dials is gone, and the return from a silence is short again. But these machines were too small and too slow for the load.**
The build was close to e52a03d5, on a fourth cluster of the same shape. Its hosts were the worst so far: several took half of a machine's cores, and one took 66% of a server's. Each column is one run.

| | 400 servers in TLS, 95% asked, 25 s | The same again, 30 s | 32 servers, 82%, an eighth silent for 20 of 55 s | The control: 9c569e3f, 32 servers, 82%, no fault, 20 s |
|---|---|---|---|---|
| **Missed grabs, all survivors** | **17%** | **12%** | **0.73%** | **1.34%** |
| Of those: slow, refused, dropped | 0.05, 0.56, 16.5 | 0.07, 0.28, 11.5 | 0.05, 0.07, 0.60 | 0.05, 0.05, 1.23 |
| The share that was really held | 80 to 83% | 78 to 88% | 77 to 80% | 78% |
| Missed by a machine: half; 90%; the last | 6.8; 100; 100% | 3.7; 37; 65% | 0.19; 40; 50% | 0.06; 3.0; 14% |
| Start and fill, likewise | 16; 47; 62 s | 15; 26; 51 s | 7; 12; 15 s | 7; 11; 16 s |
| A client's round trips a second; its connections | 59; 16 | 78; 15 | 49; 15 | 52; 12 |
| The clients' machines: our programs; their system calls; tunnels; the host; idle | 32; 22; 13; 17; 16% | 36; 18; 21; 13; 12% | 29; 16; 14; 16; 25% | 33; 13; 16; 12; 26% |
| The wardens' machines: idle | 10% | 6% | 12% | 14% |
| Violations | none | none | none | one starved client |

- **Neither run on 400 servers reached 95%.** In the first, at least five machines never began, since their hosts had not yet backed their memory. In the second, we ran the first one's merge on a machine of clients, and that machine's share ended as the load began. That was our mistake.
- While the load ran, the one machine whose counts we read dialled 410 to 690 times a second, in place of 5,288. About 400 of those were the lab's own poller, each with a TLS handshake. It now keeps its sessions.
- The closes still stormed, with up to 4,900 dials a second from one machine. 1,167 and 178 of them failed, with servers that seemed unreachable.
- When the silent eighth returned, the round trips went from 47 to 65, and were back at 50 within 5 s. The misses stayed under 0.4% from then on. The worst seconds, with 4.6%, were during the silence.
- We took the 47 round trips for a regression, since the third cluster had 24. The control shows that they come with these hosts.

No run counted the pages, because one machine never finished its drain. This cluster cost about 165 core-hours.

## The fifth question, written before the fifth cluster

The last runs measured their machines more than the pool, and the client has changed since: [the rule for jams](1220-openings-follow-their-answers.md) broke a promise, and is gone.
This cluster has 64 machines of clients in place of 48, wardens of four cores, and one more machine for the merges.

**With that slack, does the final client meet the large pool's rows at 95%, and at 82% through a silent eighth, on 32 and on 400 servers? Does `audit` then find every page?**

## The fifth table

**The pool now carries its load on 400 servers too, and every page is found. But no run meets the target, and on 400 servers some clients that were cut off for 19 s lost their leases.**
This is a00e2003, whose client is the final one. The least round trip was 3 ms. Each column is one run on a seed of its own. TLS was off on 32 servers and on for 400, which had no racks.

| | 32 servers, 95%, 30 s | 32 servers, 82%, an eighth silent for 19 of 50 s | 400 servers, 95%, 30 s | 400 servers, 82%, an eighth silent likewise |
|---|---|---|---|---|
| **Missed grabs, on all machines that we did not cut off** (the limit is 0.0074%) | **0.97%** | **1.2%** | **4.6%** | **1.4%** |
| Of those: slow, refused, dropped | 0.05, 0.18, 0.74 | 0.04, 0.19, 0.99 | 0.06, 0.40, 4.1 | 0.04, 0.19, 1.1 |
| Missed by such a machine: half; 90%; the last | 0.049; 0.26; 56% | 0.10; 1.8; 20% | 0.31; 9.2; 100% | 0.051; 1.6; 100% |
| Machines under 0.1% | 54 of 64 | 28 of 56 | 5 of 64 | 44 of 56 |
| The report's `miss_share`, and the share of those grabs that it counts | 0.14%; 97% | 0.86%; 98% | 0.92%; 79% | 0.25%; 92% |
| The report's worst second; grabs over 50 ms late | 0.57; 1.8% | 3.5; 3.6% | 3.8; 4.9% | 2.1; 1.7% |
| Pages grabbed a second; the share really held | 99 M; 93 to 95% | 95 M; 79 to 82% | 95 M; 91 to 92% | 90 M; 76 to 81% |
| A grab: typical; the slowest 1% | 0.05; 1.2 us | 0.05; 1.5 us | 0.05; 1.5 us | 0.05; 3.8 us |
| A write or a read, likewise | 10; 419 ms | 9; 352 ms | 21; 805 ms | 10; 403 ms |
| Start and fill: half of the machines; 90%; the last | 6; 11; 37 s | 5; 12; 25 s | 8; 15; 61 s | 8; 16; 84 s |
| Close, likewise | 4.8; 5.2; 7.1 s | 3.9; 4.3; 6.2 s | 5.3; 6.2; 8.5 s | 3.8; 4.2; 4.4 s |
| A client's round trips a second; its connections | 42; 11 | 35; 13 | 64; 15 | 34; 17 |
| The busiest server over the mean; returns through the ring | 1.5; 65% | 1.3; 90% | 2.2; 30% | 2.1; 91% |
| The clients' machines: our programs; their system calls; tunnels; the host; idle | 19; 10; 10; 18; 43% | 20; 12; 10; 19; 38% | 28; 16; 14; 16; 26% | 21; 13; 12; 16; 38% |
| Violations | one grab 7 ms past its allowance | none | none, but 2,230 closes failed | **240 leases lost**, 5 starved clients, one grab 16 ms past its allowance |

No machine used its disk. At the end, `audit` found each of the 432 servers sound, with every page free. The first run overlapped the format of the 400 servers, which took about 140 s from one machine with `--shuffle`.

**The report's `miss_share` flatters these runs.** The merge infers a cut or a pause wherever a client's own renewals were late, and leaves that client out as struck by a fault. On an overloaded machine, those are the clients that miss most.
The first row counts them. The earlier tables give the report's figure as "all survivors", so they are too low in the same way. In the fourth table's runs on 400 servers, it counted only a fifth of the grabs.

### Why the last ones were last

In the three runs where we looked, the last machine that we had not cut off had lost 53 to 68% of its cores to its host. On 400 servers it was not ready before the load had ended.
At 95% on 32 servers, 54 machines missed under 0.1%, nearly all of it in warm grabs of over 12 us. On 400 servers at 95% even the median machine was short of processor time, with 64 round trips a client, each in TLS.

### The lost leases

A client that reaches none of its servers [knocks at every server](1220-openings-follow-their-answers.md) in each 0.8 s, to keep the 1 s of promises 4 and 5. That costs in proportion to the pool.
The 160 clients of one machine, on 400 servers, ask for 80,000 dials a second. The machine whose counts we read made 15,500, had a load average of over 700, and ran our once-a-second sampler far less often than that.
It stayed overloaded after the cut had healed. Some of its clients then neither renewed nor pleaded for 11 s more, so the wardens ended their leases after 30 s, and the clients were told. The logs name over a hundred such clients, on seven of the eight machines that were cut off, and none elsewhere. The same cut on 32 servers cost no lease.

So a cut of under 20 s can cost pages, which breaks promise 2. **That is open.** We have not reproduced it on one machine, and the chain above rests on one machine's counters and the wardens' logs.

| Way out | Why it is not in |
|---|---|
| Knock at no more than about 32 servers in each period. | A client that can reach only one server of 400 would need up to 10 s to find it. That gives up the 1 s, as [the rule for jams](1220-openings-follow-their-answers.md) did. |
| Knock less when the client's own timers run late, and drop all knocks once a server with its pages answers. | It would keep the promises on a machine that has the time. Its first half is [a patch](1160/thin-the-knocks.patch), whose trial below proved nothing. Try this first. |

This cluster cost about 150 core-hours.

## The sixth question, written before the sixth cluster

**Does one machine of 160 clients lose its leases in the same way beside 400 small servers, and does it keep them if late timers thin its knocks?** That needs seven machines, of which one is cut off.

**The trial gave no answer, so the patch is not in.** Both machines of clients were on slow hosts, and had started only a part of their clients when the cut began. No lease was lost with either build.
The machine that was cut off dialled up to 12,000 times a second without the patch, and up to 6,500 with it, in one run each. The next trial must wait until every client holds its pages.
The patch's unit test has not been run. A first draft took the end of any long attempt for a late timer, and would have thinned the knocks at paused servers on an idle machine. This cluster cost 6 core-hours.

## The seventh question, written before the seventh cluster

Many bugs have been fixed since the fifth table, and a client's dials are now bounded. One machine cannot show what that has done to the whole fleet.

**Where does the time go now, at 95% held on 32 and on 400 servers, beside `--via nothing` on the same machines? Does a cut of 19 s on 400 servers still cost leases?**

The cluster has the fifth's shape, since fewer machines of clients had no slack. The machines of clients join only once the servers are formatted.

## The sixth table

**The fixes have not moved the time: the clients' machines are still busy with round trips. The cut no longer costs a lease.**
This is 6a82d6e7, through C. The least round trip was 2 ms, and TLS was on for 400 servers. Each column is one run. Each machine summed up its own record, so no merge judged the promises.

| | The limit: `--via nothing`, 12 s | 400 servers, 95%, 22 s | 400 servers, 82%, an eighth cut off for 19 of 42 s | 32 servers, 95%, started late, 25 s |
|---|---|---|---|---|
| **Missed, on all machines that were not cut off** | 0.0059% | **4.7%** | **0.40%** | **37%** |
| Of those: slow, refused, dropped | 0.0059, 0, 0 | 0.19, 0.35, 4.2 | 0.074, 0.009, 0.31 | 0.12, 8.9, 28 |
| Missed by such a machine: half; 90%; the last | 0.005; 0.010; 0.015% | 0.84; 7.9; 80% | 0.067; 0.13; 12% | 36; 56; 100% |
| Machines under 0.1% | 62 of 62 | 0 of 64 | 47 of 56 | 0 of 64 |
| A grab: typical; the slowest 1% | 0.03; 0.30 us | 0.18; 4.4 us | 0.06; 2.2 us | 0.07; 3.3 us |
| The first grab after a wake-up, likewise | 0.32; 0.90 us | 4.1; 86 us | 4.6; 32 us | 2.4; 6,800 us |
| Start and fill: half of the machines; 90%; the last | 1.5; 2.0; 3.4 s | 7.5; 12; 45 s | 6.9; 8.7; 21 s | 6.6; 23; 28 s |
| Close, likewise | 0.6; 0.7; 0.8 s | 2.3; 3.1; 3.9 s | 2.9; 3.1; 3.6 s | most were stopped first |
| A client's round trips a second; its connections | | 78; 13 | 28; 11 | 88; 21 |
| The background's cores, of 512; its time for a round trip | | 150; 190 us | 59; 230 us | 117; 205 us |
| Returns through the ring | | 20% | 97% | 54% |
| The clients' machines: our programs; their system calls; tunnels; the host; idle | 9; 3; 2; 3; 84% | 33; 15; 19; 7; 26% | 22; 11; 13; 7; 47% | 29; 35; 17; 6; 13% |
| The servers' machines, likewise | | 11; 11; 44; 5; 29% | 8; 7; 37; 4; 44% | 4; 8; 41; 6; 41% |
| The wardens' machines, likewise | | 24; 7; 37; 2; 30% | 21; 7; 33; 2; 37% | 18; 6; 34; 1; 42% |

No machine used its disk. Two machines left no record of the first run, which came before their hosts had backed their memory.

- **The last machines were slower ones.** At 95% on 400 servers, the last had lost 30% of its cores to its host, and had not filled when the load began. The next was 91% busy without that excuse.
- **No client reported a lost lease after the cut.** The wardens took pages only from brief clients whose closes had failed, and which had exited.
- **Brief clients' closes fail under this load even without a fault,** on nearly every machine in the run at 95%.
- **The run on 32 servers was spoiled, and shows a collapse.** Our command reached the machines 30 s late, so the fleet started and filled while its load was already due. It then stayed at 99 round trips a second, with only 85% held, until the run ended.
  We killed most of that fleet before it had closed, and repeated the run a minute later. The pool was then still full, and its seats were taken, so the repeat measured nothing. We did not trace why those pages took so long.

This cluster cost 116 core-hours.

## The eighth question, written before the eighth cluster

A relay on one machine says that [repairs are now four times as fast](1430-where-a-repairs-time-goes.md). It has no tunnels, whose cost falls on the leader's machine.

**Between machines, does a repair now use half of the links' rate, and restore 16 GiB within 60 s?** That needs six servers, three wardens and four machines that fill the pool.

**It uses most of the leader's link, but that link cannot carry 16 GiB in 60 s.** This is one run of 5ab49560, with TLS and pairs of 8 MiB. The servers had 8 cores, the wardens 4, and a round trip took 1.3 to 2 ms.

| | |
|---|---|
| The killed server had | 16.6 GiB |
| Copying began after; the pairs were whole after | 14 s; 106 s |
| The rate | 185 MiB/s, in and out of the leader at once |
| One plain TCP stream from a warden to a server, in one direction | 224 MiB/s |
| The leader's machine: computing; in the kernel; taken by its host; idle | 14; 31; 14; 41% |
| Its busiest threads: the warden's two; the tunnel | 68 and 48% of a core; 53% |
| The wardens' slowest answer meanwhile | 85 ms |

All 5,632 parcels were right afterwards. To end in 60 s, this repair needs 370 MiB/s, so more than one machine must copy, as in [1063](1063-why-copies-are-slow.md#the-design).
Our script failed to start the old build on these machines, so its 50 MiB/s is from [others](1320-faults-on-separate-machines.md). This cluster cost 10 core-hours.

## The ninth question, written before the ninth cluster

A woken grab [touches less memory](1420-a-woken-grab-waits-for-two-misses.md), and two rules for waiting have changed. On one machine that halves the misses of a nearly full pool.

**What do the whole fleet's machines gain from that, at 95% held on 32 and on 400 servers, in turn with 6a82d6e7 on the same machines?** The cluster has the seventh's shape.

## The seventh table

**The slow grabs have halved, or better. The round trips have not fallen, so the target is still missed.**
The old client is 6a82d6e7, and the new one is f4059d8d. Both ran through C, against the old servers. Each column is one run of 20 s at 95%, and the least round trip was 2 ms.
The order was: 32 old, 400 new, 32 new, 400 old. So the second run on each pool found the rings as the first had left them. No merge judged the promises, and no client reported a lost lease.

| | The limit, 8 s | 32 servers: old | New | 400 servers: old | New |
|---|---|---|---|---|---|
| **Missed, on all machines** | 0.0072% | **0.70%** | **1.3%** | **4.2%** | **2.8%** |
| Of those: slow, refused, dropped | 0.0072, 0, 0 | 0.14, 0.38, 0.18 | 0.078, 0.37, 0.89 | 0.19, 0.11, 3.9 | 0.072, 0.071, 2.6 |
| Missed by a machine: half; 90%; the last | 0.006; 0.011; 0.016% | 0.47; 0.99; 11% | 0.27; 0.86; 18% | 0.31; 4.2; 100% | 0.14; 0.45; 100% |
| Machines under 0.1% | 63 of 63 | 0 of 64 | 0 of 64 | 0 of 64 | 16 of 64 |
| A grab: typical; the slowest 1% | 0.03; 0.29 us | 0.07; 2.8 us | 0.05; 1.6 us | 0.19; 4.4 us | 0.05; 1.7 us |
| The first grab after a wake-up, likewise | 0.30; 0.83 us | 2.7; 39 us | 1.8; 20 us | 4.4; 51 us | 2.4; 25 us |
| Start and fill: half of the machines; 90%; the last | 1.5; 1.9; 4.2 s | 6.0; 7.9; 14 s | 5.5; 7.9; 19 s | 7.4; 11; 44 s | 7.9; 11; 35 s |
| Close, likewise | 0.6; 0.7; 0.9 s | 2.9; 3.4; 6.0 s | 2.5; 5.2; 5.9 s | 5.7; 6.1; 7.2 s | 2.9; 3.8; 4.8 s |
| A client's round trips a second; its connections | | 74; 11 | 94; 13 | 69; 12 | 64; 13 |
| The background's cores, of 512 | | 119 | 143 | 118 | 127 |
| Returns through the ring; the share really held | | 41; 94% | 21; 94% | 13; 91% | 31; 92% |
| The clients' machines: our programs; their system calls; tunnels; the host; idle | 8; 3; 1; 2; 87% | 26; 11; 17; 8; 38% | 29; 13; 19; 8; 32% | 28; 12; 18; 8; 34% | 27; 14; 17; 8; 34% |

No machine used its disk. The servers' machines were 31 to 40% idle, and the wardens' 26 to 32%.

- **The last machines were mostly slower ones.** One had lost 37 to 50% of its cores to its host, and began late or never. On 400 servers, that alone is 1.6 points of each figure.
- **On 32 servers the new client did worse in all, and made more round trips.** On both pools, the second run made more round trips and passed fewer returns through the ring, so the order may be the cause. We cannot tell from one run.
  Slices of 320 clients on fresh pools, side by side at four seeds, had 39, 41, 41 and 49 round trips with the old client, and 41, 40, 40 and 46 with the new one.
- **The final client differs in one rule,** which [costs round trips in a tight pool](1421-a-fast-grab-moves-on.md#remnants). It has not run on a cluster.

This cluster cost 96 core-hours.

### What stands in the way now

- **Slow grabs alone miss ten times the limit.** [A library that only claims a page from one shared line](1420-a-woken-grab-waits-for-two-misses.md) already takes 2.5 times as long as `--via nothing`.
- **The round trips follow the number of servers on which a client holds pages.** [Beyond seven](1402-round-trips-in-a-full-pool.md#the-limit), 32 round trips a second and 90% of the returns through the ring exclude each other. Nothing gathers a client's holdings on fewer servers.
- **A repair uses one machine's link.**
