# A replaced copy was read after its parcel's free

Reviews of the limits and of the design found it. A reader that was paused, or cut off with a server, read parcels whose free had been confirmed.

**The cause.** A repair replaces a silent server's copies, and cannot free them. A free then took only the two present copies, and a reader with an old map found the third.

**The fix.** A free needs every root, even a replaced one. The reference leads to the place where it was sealed, and the index now lists replaced guests until they are gone.
The freer marks and frees those roots like the others. While their server is silent, it gives `Busy` and leaves the parcel whole. The extra second at the end of a hold is gone.

| Option | Verdict |
|---|---|
| A node's stamp expires | A pair could not be read while one of its servers and the wardens are down. |
| The hold lasts until the strays are freed | A silent host would stop all frees on each healthy server from which it has a guest. |

**The cost.** A pair that had a root on a dead server keeps its pages until that server returns, is formatted or is removed, or until its group ends.

**A free that fails midway.** If that server fell silent in mid-free, a repair copied the one marked root. Readers then said `Gone`, while one beside the stray read the parcel. Marked roots now prove a free only with their strays, and give `Busy` until then (`groups/failed-free-beside-a-stray`).

**Tests.** `groups/free-needs-the-stray` catches two planted bugs, and `commands/moves.rs` checks real processes. Older tests that demanded such a free now wait for the server.
Two planted bugs were dropped, since their scenes no longer come to harm: `hold-ends-before-the-sources-go` and `list-trusts-its-own-shelves`. Both are back with new scenes.
`moves/lister-misses-the-index` shows a list that lacks a parcel. `moves/free-waits-for-the-source` pins only the rule, since we found no schedule in which an early end of the hold still breaks a promise.
