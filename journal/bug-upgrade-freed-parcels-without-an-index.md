# An upgrade without an index freed intact parcels

**Found by** an independent test of the new format. `upgrade --lost` gave up both servers with a shelf's index. The first leader then freed the moved parcels on a third server.

**Cause.** Format 11 has no marks on its guests, and the upgrade marked only those that an index named. A guest without a mark is garbage.

**Fix.** If no copy of a shelf's index can be read, the upgrade marks every guest of that shelf. A later run, for a server that has returned, also reads the indexes on the servers that are converted already.

**What is left.** Nothing tells such a guest from one that an old leader sealed in a round which it never finished. If its parcel was freed during that round, it can come back.

**Test.** `an_upgrade_that_can_read_no_index_keeps_the_moved_parts`, with the planted bug `upgrade-needs-the-index`.
