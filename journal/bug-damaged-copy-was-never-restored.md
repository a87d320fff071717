# A damaged copy was never restored

**Found by** a review of [the checksums](bug-damaged-parcels-were-read.md). Reads took a damaged page from its twin, but nobody replaced it, so one more loss cost the parcel. A parcel with no sound copy held a drain up for ever.

**Cause.** A reader tells nobody of damage, and the leader read pages only to move them.

**Fix.** The leader [reads all pairs slowly](../crates/control/src/leader/mover/scrub.rs). A part with a damaged page is moved, which takes that page from the twin. It may stay on its server, so a pool of two needs no third.
A part with a damaged body is replaced from its twin, as a lost one is. A drain takes a page along for which no sound copy is known. The guest has the same checksums, so its reads fail as before.

| Option | Verdict |
|---|---|
| Readers report damage | They see only the copy that they choose, and most parcels are read once, at their end. |
| WRITE the sound page in place | A late WRITE could hit the page's next holder. |

An independent test of this fix found that such a pair turned from `Gone` to `Corrupt` after its free, once the index had dropped its entry. The entry now stays while the damaged body does (`freed-pair-turns-corrupt`).

**Cost.** While a pool has pairs, its leader reads up to 18 MB/s, for at most a twentieth of its time, and pauses for 10 s between passes. A pass over 1 TiB takes at least 17 hours.

**What is left.** Damaged heads and discarded copies needed [a later fix](bug-discarded-copy-was-never-restored.md). A damaged body still makes lists `PartlyLost`.

**Tests.** `damaged_pages` among the commands' tests, with the planted bugs `damaged-copy-stays` and `damage-holds-a-drain-up`. The test that demanded a stuck drain now demands that it ends, and that the moved page still fails.
