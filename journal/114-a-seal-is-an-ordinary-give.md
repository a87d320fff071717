# A seal is an ordinary give

**Status:** adopted, in `lease/direct_moves.rs` and `parcels/moves.rs`.

The seat knew about parcels. It had a state for a seal in doubt, and its commit had an argument that said whose bodies to write. Now a commit goes behind a work list that writes the bodies, whatever
they are. The seat reports the slots outside the ring that it has filled, as it reports the pages that have arrived. The sealing and freeing of parts has moved from `lease/` to `parcels/`.

Putting a seal's pages at the front of the list `leaving` was considered on paper. A commit that lost would leave them there, and the next transaction would give them to the ring under the sealer's hands.

The change touches the commit, so it was made to post exactly the same verbs. `keelring-lab sim --json` gave the same bytes before and after for 1,000 seeds each of `parcels` and `storms`, all of `handovers`, and 39 of `groups`.

That change saved no lines. A second pass saved about 50. The seat no longer lists filled slots, and only counts its commits. A seal remembers its claim and the number of its commit. The connection no longer knows
whether the parcel table is empty, and wardens no longer look. Three enums of outcomes became plain results. Asking the seat whether its newest record has the claim was built first and dropped, because a stamp comes round after 262,144 seals.

Two things stay, by a comparison on paper.

- **A seal still passes two queues.** The library's queue carries every call across threads, and the background thread never waits for its lock. The protocol's queue lets the seals of many calls share a commit.
  With a lock on the seat in its place, 48 threads that each seal a small parcel would need 48 commits one after another, in place of two.
- **A connection still has the count of open group entries,** and the wake-up for its first rise. Every renewal reads that count for free, and a reclaimer needs it to skip an unused parcel table.
