# An upgrade without an index freed intact parcels

**Found by** an independent test of the new format. `upgrade --lost` gave up both servers with a shelf's index. The first leader then freed the moved parcels on a third server.

**Cause.** Format 11 has no marks on its guests, and the upgrade marked only those that an index named. A guest without a mark is garbage.

**Fix.** If no copy of a shelf's index can be read, the upgrade marks every guest of that shelf. A later run, for a server that has returned, also reads the indexes on the servers that are converted already.

**A second fix.** Nothing tells such a guest from one that an old leader sealed in a round which it never finished. If its parcel was freed during that round, it came back.
So the upgrade now reads the indexes before it claims any server, and refuses if one cannot be read and any part depends on it. The message names the servers that had the copies.

A refusal alone would have left no way on: the previous release frees all guests of a lost index. So `--without-indexes` keeps them, for an operator who prefers a freed parcel's return to that loss.

**Test.** `an_upgrade_that_can_read_no_index_refuses_or_keeps_the_moved_parts`, with the planted bugs `upgrade-guesses` and `upgrade-needs-the-index`.
