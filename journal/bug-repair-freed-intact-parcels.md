# A repair freed the pages of intact parcels

**Found by** an independent test of restores and damage, which flipped one bit of a running node's region.

**How it showed.** The count of used places went from 1 to 0. `audit` reported 2,240 missing pages and advised `audit --repair`, which put them into the ring. Their group's close did so again, and two clients overwrote each other's pages.

**Cause.** The audit skipped the table's extensions while that count was zero, and a repair frees whatever the audit has not found.

**Fix.** The audit and the repair read every marked extension and every place, whatever the count and the extent say. The leader raises a count that is too low for the shares in its log, every 10 s.

Opening a share had the same trust. Its CAS expected the highest count that the session had seen, so after such a flip it would have lost for ever. It now goes on from the value that it finds.

The finder proposed that a repair refuse if pages are missing and no record is damaged. But that is just what an interrupted repair leaves, and the next one must finish the job.

**Cost.** An audit reads up to 1 MB more for the places. It also reads the extensions' words of a server that never had a group, which are 1 MB for each 4 GiB.

**Tests.** `a_repair_frees_no_parcel_that_a_flipped_count_hides`, the scene `groups/flipped-count-of-places`, a planted bug for each, and the case `repair_gives_pages_two_holders`.
