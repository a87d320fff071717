# A seal is an ordinary give

**Status:** adopted, in `lease/direct_moves.rs` and `parcels/moves.rs`.

The seat knew about parcels. It had a state for a seal in doubt, and its commit had an argument that said whose bodies to write. Now a commit goes behind a work list that writes the bodies, whatever
they are. The seat reports the slots outside the ring that it has filled, as it reports the pages that have arrived. The sealing and freeing of parts has moved from `lease/` to `parcels/`.

Putting a seal's pages at the front of the list `leaving` was considered on paper. A commit that lost would leave them there, and the next transaction would give them to the ring under the sealer's hands.

The change touches the commit, so it was made to post exactly the same verbs. `keelring-lab sim --json` gave the same bytes before and after for 1,000 seeds each of `parcels` and `storms`, all of `handovers`, and 39 of `groups`.

The change saves no lines. A seal still passes two queues: one crosses threads, and one waits for the seat. A connection still carries the count of open group entries, which every renewal reads for free.
