# A single returned page stayed away for about four seconds

**Who found it.** The fault test `an_evicted_clients_pages_wait_out_a_lease_and_then_all_come_back`, on commit e5baf74b.

**How it showed.** After the load, the pool is drained, and each idle client returns one page. In 4 of 93 runs, one page reached the only asker 4 or 5 s late. No page was lost.

**The cause.** Traces of two failures showed the same. A worker rested for a moment, and was refused its last run of grabs just before the load ended.
The first of those grabs was for one page, so the client took the worker for [a caller that asks seldom](bug-seldom-and-distant-callers-starve.md), and kept a page for it for 5 s.
The refusal of 70 more pages within a millisecond did not change that view, because only a refusal that came 225 ms later could.

**The fix.** A caller that is refused more than eight pages in one go is not one that asks seldom, and nothing is kept for it beyond the usual retry.

With that alone, the test still failed once in 294 runs, after a worker's run had been refused just before the end. That run was not traced, but the code had a second way to the same mistake.
The client hears of a refusal up to 0.45 s late, and counted that time as a rest before the refusal. So the last few grabs of a busy worker passed for a new visit. The rest now ends when the refused grab began.

**The tests.** `flood_after_refusals` in the suite `turns`, with the planted bug `busy-caller-is-a-seldom-caller`, and the planner's `tests/seldom.rs`. The fault test is unchanged.

**The cost.** A caller that makes more than eight tries in a row, and then stays away for over 2 s, has only the time of those tries to get a page.

## What is still open

A page is still kept for 5 s after a lone refusal, if many pages have come back since. If that caller never returns and the pool runs dry, another client misses the page, and can be told `Empty`.

Two promises conflict here. A caller that asks every few seconds and does not wait is promised a page, so one must lie ready in its client. Promises 3 and 4 forbid a page to lie idle for over a second while another client wants it.
No client can know whether its caller will return, and we let the caller come first, since it costs the others one page.
To pass the page on once the ring stands still would starve the caller whenever pages come back in bursts, and would still leave a false `Empty` until the keeper next reads the counters.
The test is `page_is_kept_for_a_caller_that_has_gone`, in `testing/known-issues`.
