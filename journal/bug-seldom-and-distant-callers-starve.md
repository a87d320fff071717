# Callers starved that asked seldom, or from far away

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** Beside busy clients in an exhausted pool, a caller that asked every 2.1 s got nothing in 5 s. So did one that was 300 ms away. One that asked every 0.6 s missed the limit of 1 s.

**The cause.** A first refusal was forgotten after 225 ms, so the page that had been fetched was gone at the next try.
Sweeps left a distant waiter's batch alone for at most 225 ms. That waiter also chose its lane a round trip before it drew, and the batch that was left for it moved from lane to lane.

**The fix.** When a client that was idle is refused one page, it fetches one and keeps it for 5 s, or until a grab is served. A caller that keeps trying is forgotten as quickly as before.
A single page that is served does not end that rest. A review can hear of such a page 0.45 s late, and a caller that asked every 0.6 s then still waited for 1.2 s.
Sweeps now wait for round trips of up to 350 ms, beyond which a client is refused pages anyway. While a distant waiter runs, givers fill the first lane first, so the batch for that waiter is always there.

**The test.** `seldom_caller` and `far_caller` in [`shortages.rs`](../testing/sim/src/suites/shortages.rs), and the planner's `tests/seldom.rs`.

**The cost.** Such a client waits on the list, or keeps one page, for up to 5 s after its caller has gone. A distant waiter that stops just after a draw holds skipped batches back for up to 0.48 s, in place of 0.35 s.

## Distant callers that kept asking

**How it showed.** [An independent check](runs/history-check-after-the-fixes.md) found that a caller 300 ms away still waited for over 5 s now and then. In the simulator, three such callers beside five busy clients waited for 10 to 34 s.

**The cause.** Five seconds are only 16 of that caller's round trips, and traces showed five ways of losing them.

1. The wait list counts departures from any place, and near waiters leave and skip all the time. So they soon took themselves for the front, and took the batch that was left for the distant waiter.
2. The distant waiter drew by CAS unless it was at the front, and chose its lane from counters that were out of date. It lost every such race.
3. After a failed draw it swept the ring, which took four round trips and found nothing that was still there.
4. It gave its returns in transactions of five round trips that took nothing. Its unfilled slots also passed for the batch that was left for it.
5. Near clients took its batch by a sweep, or on the next lap of a small ring.

**The fix.** While a distant waiter runs, every near client counts it as being ahead, whatever the list shows. The rule for overdue batches still bounds that wait.
A client that is over 112 ms from a ring whose first lane keeps getting batches is *outrun*. It does not sweep or wait for a turn, and draws by FAA from the first lane in every transaction while it is hungry. It gives to the last lane, and finishes its moves together with a renewal.
Our first version took any move of a tail for a busy ring. Eight distant clients then ran the head ever further past the tail, and nobody could give. So a client is outrun only while that tail keeps up with its head.

Seed 1001833 of `delays` then showed a near client that waited for the claim of a waiter 500 ms away, for which no sweep waits long enough. A waiter beyond 350 ms now asks for no such wait, which `batch_drawn_from_too_far` shows.

**The test.** `far_callers_that_keep_asking`, in `shortages.rs`. In 14 simulated runs of a minute, the longest wait was 4.3 s. In the 12 with 1,024 seats or more, it was 3.9 s.

**The cost.** For up to 1.5 s after a distant waiter's last step, near clients leave the ring's last batch alone until it is overdue. A far client's first refusal as `Empty` can come four round trips later. The format is unchanged.

## A crowd of distant callers

**How it showed.** With eight such callers and 200 free pages, the simulator had waits of up to 12 s. A test with real processes showed it too.

**The cause.** Near clients gave all that they had as one batch. A distant caller took that batch for the sake of one page, and kept it out of the ring for about seven of its round trips. So the callers were served one at a time, and not in turn.

**The fix.** While a distant waiter runs, a near client that refills the first lane cuts its batch in two. The second part, the *crumb*, has a sixteenth of the pages, and is the batch that is left for the waiter. The other pages keep moving, so all the callers are served side by side.

**The test.** `far_callers_that_keep_asking` with eight callers, and the planted bug `no-crumb-for-distant-waiters`.

**The cost.** In a shortage, a distant client gets a sixteenth as many pages with each take, and a near client's give may claim two slots.

## A near caller behind a distant one

An independent tester of the ring and the leases found that a near caller got no page for 30 s, beside one hungry client that was 20 ms away. That came from the fix above: the distant client was ahead of every near one for as long as it kept asking.
The rule of turns, below, ends that. The test is `near_caller_behind_a_distant_one`, with the planted bug `distant-waiter-is-always-ahead`.

## A far caller behind one nearer client

**How it showed.** Our first cure for the near caller ended the precedence after 225 ms on the list. A second independent tester found that a caller 300 ms away then waited for up to 11 s behind one near client.
At 150 to 200 ms, or behind a client that was 20 ms away, such a caller had starved before that change too.

**The cause.** There were three.

1. When returns were seldom, the near client had always waited for 225 ms. It skipped the caller, saw an empty list, and kept the whole batch.
2. A waiter announces nothing during a sweep. With its renewals that takes six round trips, and the others took it for stopped after four.
3. Only clients within 14 ms yielded at all.

**The fix.** A waiter that is over 112 ms away is *far*. It counts its steps and its turns in the list's third word, and is taken to be running for eight round trips after each step.
Every client that is not far counts it as being on the list, and as being ahead until a far waiter has had a turn. Waiters within 112 ms go by the list's order.

**The test.** `far_caller_beside_a_hoarder`, with the planted bugs `far-waiter-*`.

**The cost.** For up to 2.9 s after a far waiter's last step, in place of 1.5 s, the others leave the ring's last batch alone until it is overdue.

## A far caller that missed seldom returns

**How it showed.** An independent tester's caller was 200 ms away, and a thousand pages came back every 1.7 or 2 s. It waited for up to 14 s with real processes, but never in the simulator.

**The cause.** The simulator's batches had 256 pages, so each return was four batches. With the default 1,024, the caller had one crumb, and one chance at it. That crumb was overdue after 450 ms, and a sweep kept the caller from drawing for longer.

**The fix.** A client that takes a batch out of turn, ahead of a far waiter, keeps only half of it. The rest is left for that waiter again.

**The test.** `far_caller_beside_a_hoarder` with the default geometry, and the planted bug `far-waiter-gets-one-chance`.

**The cost.** While a far waiter runs, the others get the last crumb in parts that are 450 ms apart.

## What is still open

The crumbs cure the simulator's crowd, but `crowd-of-distant-callers-starves`, in `testing/known-issues`, still failed in its one run with real processes. That run had an unoptimised build on overloaded cores, and its cause is not known.

A far caller can still miss a return, while its client spends two seconds on giving pages back, or on a sweep, and is not on the list. If the next return is 2 s later, its page can come after 5 s.
That happens in some simulated runs from 300 ms away. With real processes on overloaded cores, one of 20 waits from 200 ms away still took 5.5 s, and was not traced.
`far_caller_that_gives_first` and `far_caller_misses_seldom_returns`, in `testing/known-issues`, show these. Far clients also take no turns among themselves.

Beside one rival, the promise is 1 s. At an empty ring, a hungry client joins the list, draws, claims and commits, which is four round trips, so from 250 ms away it cannot keep that. Only a reserve for callers that have not asked yet could, and in an exhausted pool that would keep the last pages from those who have. The test is `far_caller_beside_one_rival`.

Each distant caller also keeps a slot of the first lane claimed for three of its round trips. If that lane has fewer slots than there are such callers, givers lap it, and the callers keep meeting each other's claims.
By default a lane has over 256 slots. With 32 seats and all pages in one batch it has seven, and one of eight callers then waited for over 5 s in three runs of four. `crowd_of_distant_callers_at_a_tiny_ring`, in `testing/known-issues`, shows it.

## Three expected failures that stopped failing

Workers now have a batch at its claim, one round trip sooner, and three of the tests above no longer failed. We varied each to see whether its fault was gone.

| Test | Runs that break the promise | What became of it |
|---|---|---|
| One rival, in the simulator | 0 of 300 at each of 160, 200, 230 and 260 ms; 18 of 300 at 300 ms | 250 ms is now the scene `turns/far-caller-beside-one-rival`, which passed 1,500 seeds. The expected failure stays at 300 ms, and searches 200 seeds. |
| A crowd at 300 ms, with real processes | 0 of 3 with eight callers, whose longest measured wait was 2.8 s | It must now pass, unchanged. Five runs with 24 to 96 callers broke nothing either, but their waits neared 5 s, and too few pages may have come back for the promise to bind. |
| Seldom returns, with real processes | Every 1.7 s: 0 of 3 at 200 ms, and 1 of 3 at 300 ms. Every 2 s: 3 of 7 at 200 ms, all on full cores, and 6 of 9 at 300 ms. Every 2.4 s: 3 of 8 at 300 ms. | The fault remains. Its test now has 2 s and 300 ms, and still misses it now and then. The simulator's `far_caller_that_gives_first` shows it every time. |

The crowd then starved in its first run of CI, on full cores. It is [an expected failure again](runs/second-reading-of-the-final-changes.md#a-crowd-of-distant-callers-starves).

## A far giver now says that it is hungry

A far client's give takes up to two seconds, and nobody left it a batch meanwhile. It now announces itself as a far waiter beside that give, at the cost of one FAA in each round trip while its workers lack pages.
The scene `turns/far-caller-that-gives-first` failed in 34 of 120 runs before, and in none of 40 since. Its planted bug is `far-giver-hungers-in-silence`. The crowd and the caller beside one rival still starve.

| Also tried | Outcome |
|---|---|
| Announcing during takes too | From 250 ms away, five of eight runs beside one rival missed their second. |
| Giving up at once on a slot that no giver has claimed | 80 of 120 runs failed. So only clients that are distant but not far do that. |
| Not waiting at a slot that the client is filling itself | It made no difference to the scene. |
