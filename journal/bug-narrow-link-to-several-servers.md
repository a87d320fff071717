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

## What is still open

The tester's link gave each connection its share. The simulator's link has one queue, in which a list waits for all earlier lists of every session.
A new client's first scans and first batches go out before it knows that the link crawls. Four servers' worth of those take over two seconds at 125 kbit/s, and the sessions then break.

In ten runs of each shape, with 4,096 seats, 125 kbit/s cost a lease once with two servers, six times with three, and always with four. Four servers on 250 kbit/s lost one twice. With 256 seats, only four servers on 125 kbit/s did.
Taking turns from the start would multiply the time to the first page for every distant client. `narrow-link-to-several-servers`, in `testing/known-issues`, shows the bug.

The eight shapes of the tests are not safe either. In a thousand fresh seeds, 31 lost a lease or a session, all with three or four servers as far as we looked.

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
