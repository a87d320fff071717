# A script for each late fix, and stray claims under a new client

**Status:** stands. The scripts are in `testing/sim/src/suites/corners.rs`.

## Fixes that had only a seed

Several fixes of [206](206-what-the-new-schedules-found.md) and [207](207-an-attack-on-the-refill-policy.md) were shown only by a seed that any change of timing moves. Each now has a script and a planted bug.

| The defect | Planted bug |
|---|---|
| A warden took its own return for a queue of clients. | `warden-waits-for-itself` |
| A server that was added again stayed suspect. | `probe-outlives-its-server` |
| A take drew tickets after a confirmed return had begun. | `take-is-not-called-off` |
| A take of one batch took two. | `second-look-comes-late` |
| A declined server came back as a lender. | `declined-server-lends` |
| A waiter could not tell that it was skipped. | `skip-goes-unnoticed` |
| A finder took the batch that a waiter had drawn. | `finder-does-not-wait` |
| An outage left each waiter on the list twice. | `place-ends-with-the-session` |

The trial of confirmed returns has eight more kills, after a return of 147,456 pages. Its other returns have at most 256 pages, and had missed a defect for that reason. At a41b433 all eight fail, with 3,072 to 7,168 pages late.

## A stray claim whose seat has a new client

`audit --repair` freed a slot that a frozen giver had claimed only while that giver's seat was free. Under a new client, the claim looks like that client's own from before a broken session, and a WRITE may still be aimed at such a slot.

The holder word has the generation with which the client joined, so a repair could free every older claim at once. We dropped that on paper, because generations wrap and are never ordered.
Instead the repair waits for a quarantine, and then frees the claims of closed generations that have not changed. It waits only if it has found one.
The planted bugs are `stray-claim-needs-a-free-seat` and `repair-without-a-quarantine`, and `very_late_claims_are_freed_whoever_has_their_seats` runs the command on real processes.

## A pause that passed for distance

Seeds 1875 of `storms` and 1172 of `parcels` then found a late return. A pause had lengthened two of a near client's last four round trips, so that client told the wait list that it was distant, and then stopped.
The other waiters held back for over 300 ms. The shortest of those four cured only the first seed, because five round trips can be under way in one pause. Distance is now the shortest of three that did not overlap.
