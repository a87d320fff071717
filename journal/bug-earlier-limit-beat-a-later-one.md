# An earlier limit beat a later one

**How it showed.** An independent tester of the operator's tools set a limit on one half of a pool, from a machine whose clock was a minute ahead. A later limit was confirmed by the other half. When all servers answered again, the earlier limit was in force.

**The cause.** Half of the servers were enough to confirm a limit, and two halves need not overlap. Only the time of day then ordered the two changes.

**The fix.** A limit is confirmed only when more than half of the servers have it. In a pool of two, [that is a fix of its own](bug-one-copy-was-confirmed.md).

**The tests.** `format_beside_a_paused_majority` in [`foundings.rs`](../testing/sim/src/suites/histories.rs), and `lose_the_majority_after_the_read` with the planted bugs `limit-on-half-of-the-servers` and `reservation-on-a-minority`.

**The cost.** In a pool of four, `keelring limit` fails while two servers are silent. The limit may be in force all the same.

[A limit that failed](bug-failed-limit-beats-a-later-one.md) needed a further fix.
