# Callers starved that asked seldom, or from far away

**How it showed.** Beside busy clients in an exhausted pool, a caller that asked every 2.1 s got nothing in 5 s. So did one that was 300 ms away. One that asked every 0.6 s missed the limit of 1 s.

**The cause.** A first refusal was forgotten after 225 ms, so the page that had been fetched was gone at the next try.
Sweeps left a distant waiter's batch alone for at most 225 ms. That waiter also chose its lane a round trip before it drew, and the batch that was left for it moved from lane to lane.

**The fix.** When a client that was idle is refused one page, it fetches one and keeps it for 5 s, or until a grab is served. A caller that keeps trying is forgotten as quickly as before.
A single page that is served does not end that rest. A review can hear of such a page 0.45 s late, and a caller that asked every 0.6 s then still waited for 1.2 s.
Sweeps now wait for round trips of up to 350 ms, beyond which a client is refused pages anyway. While a distant waiter runs, givers fill the first lane first, so the batch for that waiter is always there.

**The test.** `seldom_caller` and `far_caller` in [`shortages.rs`](../testing/sim/src/suites/shortages.rs), and the planner's `tests/seldom.rs`.

**The cost.** Such a client waits on the list, or keeps one page, for up to 5 s after its caller has gone. A distant waiter that stops just after a draw holds skipped batches back for up to 0.48 s, in place of 0.35 s.

## What is still open

A caller that is 300 ms away and keeps asking still waits for over 5 s now and then. [An independent check](runs/history-check-after-the-fixes.md) found that, and the cause has not been traced.
`distant-caller-starves-now-and-then`, in `testing/known-issues`, shows it.
