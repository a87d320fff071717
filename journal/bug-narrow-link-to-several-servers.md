# A narrow link to several servers cost a first lease

**How it showed.** An independent tester connected an idle client to two, three and four servers over one link of 125 kbit/s, beside a near warden. The client lost its first lease, although [the promises](../docs/promises.md) say that this rate is enough.
With four servers it also happened at 160 and 250 kbit/s. No written page was lost in those runs.

**The cause.** There were two.

1. A link counted as wide until it had proved narrow. So a new client asked every server for a whole reserve at once, which is 32 KiB from each, and its renewals waited behind that. The simulator's script had a client without a reserve.
2. Each session measured the link by itself. It took the other sessions' bytes for distance, and so allowed itself more, and their commits went out together.

**The fix.** A refill or a return may have only eight times as many bytes as any round trip has carried so far. So with the default geometry the first refill is one batch, unless a scan has tried the link already.
A link *crawls* once two long round trips in a row have shown less than 330 kbit/s. Sessions whose links crawl take turns with their transactions, and with their scans.
One slow round trip is not enough for that. After a pause of the client, its healthy servers would otherwise wait for a silent one.

**The tests.** Seeds 118 to 125 of the suite `leases` run `run_several_servers`, with the planted bugs `untried-link-is-wide` and `crawling-sessions-overlap`.
The seeds `DIVIDED_LINKS` run `run_on_a_divided_link`, which is the tester's case with two servers. Each has half of 125 kbit/s, and no lease may be lost.
The tester's case lost a lease with real processes on two, three and four servers, and now keeps it.

**The cost.** A new client needs up to two more transactions with each server before those have their full size. Servers whose links all crawl are visited one at a time, even if those are different links.

## One queue for all servers

The tester's link gave each connection its share. The simulator's link has one queue, in which a list waits for all earlier lists of every session.
There, four servers on 125 kbit/s always cost a lease, and three or four on up to 500 kbit/s sometimes did. There were three causes.

1. A new client's first scans and first batches went out before it knew that the link crawls. Now its sessions take turns as soon as their empty lists take 50 ms longer than the client's quickest round trip.
   That ends with the first long round trip that is too quick for a crawling link, or after a lease in which none has crawled. So a client whose servers are equally far away does not wait.
2. Scans and transactions had separate turns, and one of each could together outlast a session. They now share one.
3. At 500 kbit/s nobody took turns, and four sessions each allowed themselves the whole link. A link now crawls below 660 kbit/s.

| Remedies | Runs that lost a lease, in eight shapes that were chosen for being hard |
|---|---|
| none | 17 of 48 |
| only the second | 27 of 160 |
| the first two | 5 of 400 |
| all three | 3 of 400 |

Fewer probes in a new session, turns for the samples of the link, and a stricter measure of crawling each added little, and were left out.

**The tests** are the seeds `CROWDED_LINKS` of the suite `leases`, with the planted bug `first-batches-overlap`. They have not been repeated with real processes.

**The cost.** The late returns that are described below now occur on links of up to 660 kbit/s, and a return can also wait for a scan.
A new client visits those servers one at a time that are over 50 ms further away than its nearest, until each has answered a list of 1 KiB.

## What that left open

We ran 1,080 fresh seeds with two to four servers, 125 to 500 kbit/s, and 256 or 4,096 seats. Three lost a lease, of the 60 with four servers and 256 seats on 125 kbit/s.
In the run that we traced, a single commit kept the link busy for over a second, so that sessions broke and had to come back through the same queue.
[The cause has since been found and removed](342-a-queue-is-not-distance.md).

### Returns wait for a turn

An independent tester of that fix gave a client 250 kbit/s to each of three servers, and paused one. A confirmed return to another then took 1.4 to 3.3 s, because the paused server kept the turn until its session broke.
On one shared link it took up to 7 s without any fault, and once over 10 s. We tried these remedies in the simulator.

| Transactions wait for their turn | Runs with a late return, of 40 | Runs that lose a lease or a session |
|---|---|---|
| without a bound, as now | 40 | 31 of 1,000, and 10 of the first 400 |
| not at all | 8 | 53 of 1,000, and 14 of the first 400 |
| for 50, 100 or 150 ms | 14, 22 or 26 | 22, 17 or 15 of those 400 |
| unless they give at most one batch | 40 | 29 of 1,000 |
| unless a confirmed return has paused the takes | 24 | not measured in these shapes |

None makes every return prompt, and a lost lease is worse than a late return. So the turns stay. Seed 2000000005 of `leases` shows the delay, among the known issues.
