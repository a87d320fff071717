# Waiters that had stopped held returned pages back

**How it showed.** After dozens of waiting clients were killed, the only asker got returned pages 5 s late and more. In a dead crowd of 600, one page stayed free for seconds. Seeds of `crowds`, `pools` and `delays` had late returns too.

**The cause.** There were three.

1. Each waiter is left a batch until somebody skips it, and every take restarted the wait before a skip. While pages trickled in, nobody skipped.
2. That wait began only when the list blocked a client, however old the batch was. A distant waiter made it 0.56 s long, even if that waiter already had its batch.
3. Waiters draw lots for a sweep, and the dead counted in those lots. So a running waiter seldom looked for a batch whose ticket a dead client had drawn.

**The fix.** One rule no longer depends on the list at all. Each client notes the lanes' tails as it sees them, and so knows the age of the oldest batch. A batch that has lain there for 0.45 s is overdue, and any hungry client may take it. A waiter that does so also skips those ahead of it.
Batches behind a head are not in the counters. So when nobody has taken a batch for 56 ms, every waiter looks for those at each poll. The lots then decide only who proves the ring empty, which is the costly part of a sweep.

We first judged that stillness by the view from before the poll. That view is always old in a long list, so every waiter swept, and four tests of the model failed.

**The test.** `trickle_behind_stopped_waiters`, `old_batch_behind_a_distant_waiter` and `skipped_batch_in_a_stopped_crowd`, in [`shortages.rs`](../testing/sim/src/suites/shortages.rs).

**The cost.** Old batches go to whoever asks first, and not in the list's order. At a still ring, each poll of a waiter has one or two more small READs. The format is unchanged.
