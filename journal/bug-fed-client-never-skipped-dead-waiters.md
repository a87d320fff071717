# Beside dead waiters, the only asker got a trickle

**Who found it.** An independent test of an exhausted pool. It had held at 94b4ce5a.

**How it showed.** Sixty clients were killed while they waited. The holder then returned 64 batches at once, and one more every 50 ms. The only asker got just that trickle, and 27,000 of 41,000 pages lay in the ring for up to 7 s.

**The cause.** We traced each review of the asker. Every batch that it took from a contested ring made it *fed* for 225 ms, and a fed client joins no wait list. It is meant to join all the same once the waiters have let their turn pass for 450 ms, because only a client on the list can skip them. But a batch becomes overdue after just as long. An overdue batch counted as "our turn", and a client whose turn has come has no date for a skip. So the date vanished a moment before it came, and the client stayed off the list for good.

**The fix.** An overdue batch no longer cancels that date.

**A wrong guess.** We first let only a client on the list take an overdue batch. The asker then joined, found that it was its turn, lost the date, left the list, and began again, a thousand times a second. With the real fix that rule made no difference in the scene or on real processes, so it is not in the tree:

    self.has_batch_for_us() || self.has_overdue && self.waiting.ahead.is_some()

**The cost.** No code changed that runs while nobody waits.

**The tests.** The scene `turns/trickle-behind-dead-waiters` catches the planted bug `overdue-batch-calls-a-skip-off`. The case `dead_waiters_are_never_skipped` runs real processes. It failed three times of three before the fix.
