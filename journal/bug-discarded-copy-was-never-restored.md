# A discarded copy was never restored

**Found by** a review of [the replacement of damaged copies](bug-damaged-copy-was-never-restored.md). If `audit --repair` discarded one copy of a pair, or the damage hit the head of its body, no new copy was made. The loss of the other server then cost the parcel.

**Cause.** The leader took the name of a damaged part from that part's own bytes. A discarded part has none, and a damaged head gives a wrong one. By reading, a wrong name could even have got a sound part replaced.

**Fix.** The leader no longer believes a damaged body. It [looks for the names](../crates/control/src/leader/mover/missing.rs) that sound parts have for their twins, and that no sound part bears.
It scans twice, and counts only parcels whose roots the first scan saw, so a seal that is under way is left alone. It searches the groups that have a damaged body, or a repair's mark.

| Option | Verdict |
|---|---|
| `audit --repair` tells the wardens what it discards | It runs without wardens too, and knows no name for a damaged head. |
| Search every group with pairs | Healthy pools would pay for it. |

**Cost.** The heads of such a group's parts are read every 10 s until the group ends, for at most a twentieth of the leader's time. A shelf's index does not shrink while its server has a damaged body.

**A new leader dropped the entry of a freed pair** before it had met that pair's damaged head, and reads then said `Corrupt` and not `Gone`. Now each leader reads all bodies of a server once, before it first drops an entry of that server's index.
Waiting for the scrub would have cost no READ, but a pass can take hours, and the index would keep its pages meanwhile. The test is `a_freed_pair_with_a_damaged_nonce_is_gone_under_the_next_leader`.

**What is left.** A pair whose moved root is damaged cannot be freed before `audit --repair`. By reading, the root stays in the index as a stray, which a free needs. That refusal is right: a bit that flipped back would bring a freed parcel back.

**Tests.** `a_copy_that_a_repair_has_discarded_is_replaced` and `a_copy_with_a_damaged_nonce_is_replaced`, with the planted bug `discarded-copy-stays-away`.
