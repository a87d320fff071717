# A single returned page stayed away for about four seconds

[A later fix](bug-kept-page-outlasted-its-caller.md) has replaced this one and its planted bug, and closed what is listed as open below.

**Who found it.** The fault test `an_evicted_clients_pages_wait_out_a_lease_and_then_all_come_back`, on commit e5baf74b.

**How it showed.** After the load, the pool is drained, and each idle client returns one page. In 4 of 93 runs, one page reached the only asker 4 or 5 s late. No page was lost.

**The cause.** Traces of two failures showed the same. A worker rested for a moment, and was refused its last run of grabs just before the load ended.
The first of those grabs was for one page, so the client took the worker for [a caller that asks seldom](bug-seldom-and-distant-callers-starve.md), and kept a page for it for 5 s.
A rest of 225 ms was enough for that.

**The fix.** Nothing is kept beyond the usual retry if the client's workers got one page after another in the last 1.5 s.

Our first fix forgot a caller that was refused over eight pages in one go. The fault test still failed with that in 4 of about 450 runs, and [an independent tester](runs/attack-on-the-fix-for-kept-pages.md) found that it starved a seldom caller with 48 threads. We took it out, and followed that tester's idea.

**The tests.** `flood_after_refusals` in the suite `turns`, with the planted bug `busy-caller-is-a-seldom-caller`, and the planner's `tests/seldom.rs`. The fault test is unchanged, and passed in all of 360 runs with the fix.

**The cost.** A seldom caller's try is not remembered if it comes within about 1.5 s of a busy time, and two pages in a row count as a busy time. That caller usually needs one more try, which can break promise 4 after every such time.
An independent tester [measured](runs/attack-on-the-fix-for-kept-pages.md#the-second-fix) 1.2 s where 1 s is promised, and 6 s where 5 s are. The code before the fix kept both limits.

## What is still open

A page is still kept for 5 s for a client that was idle for longer, if many pages have come back since. If that caller never returns and the pool runs dry, another client misses the page, and is told `Busy`.

We first wrote here that it could be told `Empty`, and that was wrong. The commit that takes the page also marks the keeper's lease word as having spare pages, and no sweep proves a ring empty beside such a word.
The scene `turns/kept-page` asks from three clients for as long as the page is kept. It fails in every seed with the planted bug `kept-page-is-not-spare`.

Two promises conflict here. A caller that asks every few seconds and does not wait is promised a page, so one must lie ready in its client. But no page should lie idle for over a second while another client wants it.
No client can know whether its caller will return, and we let the caller come first, since it costs the others one page for each such client.
To pass the page on once the ring stands still would starve the caller whenever pages come back in bursts.
The test is `page_is_kept_for_a_caller_that_has_gone`, in `testing/known-issues`. `seldom_caller_is_forgotten_after_work` shows the cost of the fix.
We kept the fix, since the old bug needed only an ordinary worker in a dry pool, and hid a page for longer.

## Other failures of that test

Before the fix, we ran the test about a thousand times, up to 16 at once on a machine whose load was two to five times its cores. Seven of those runs failed in other ways, and none of them was traced.
In three, the record showed no page of one victim on one server coming back. In three, the last page came back late, and one had a return that took 2.3 s.
