# A join took over an old entry, and did not renew it

**How it showed.** The simulator found it. In seed 5005378 of `parcels` at commit 216e394, a parcel was gone 3.4 s after its group's join, although the keep time was 4 s.

**The cause.** A failed join had left an unlinked entry 2 s earlier. The next join took that entry over, and treated it like one that it had just created. So the keep time counted from the failed join until the member's first renewal, and the member was paused before one had won.

**The fix.** A joiner renews each entry that it adds to its group, before it links that entry. It does not ask who has created the entry, or when. A member that has seen its group closed meanwhile renews nothing there, since the entry may be the next group's.

**The test** is `take_over_unlinked_entries` in `suites/groups/leftovers.rs`.

**The cost.** A join that makes a new group takes one more round trip.

## Why a first attempt failed

That attempt shifted the schedules of two seeds of `parcels`, which then showed faults that were there before.

- In seed 27 the keep-alive was off, and a WRITE landed 11.8 s late, which was long after the quarantine. It damaged a root. The list lacked that parcel and said `Corrupt`, as it should, but the checker did not hear of that error. It now does. It excuses a missing parcel only if the list tells of a loss, and the audit has found such damage on the root's server.
- In seed 1472 a watcher gave an entry 2.9 s again and again, because of a mark that had run out unwatched. [That floor has gone](bug-dated-marks-ended-groups.md#a-member-had-only-29-s-to-come-back).
