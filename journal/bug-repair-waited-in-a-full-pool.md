# A repair never ended in a full pool

An independent check of clients' histories found it. A server of a full pool rebooted, and then had 20,000 free pages. No copy was restored there, and the next reboot lost pairs.

**Cause.** A shelf whose index lay in two racks had to get its next index in two racks, even in a repair. The other servers lacked the one page for it, so each round threw its copies away.
A drain that waited for such room also took the repairs of its round with it.

**Fix.** A repair's index needs only one rack. If a round's indexes cannot be stored, its repairs are tried again alone (`admin/leader/mover/round.rs`).

**Cost.** Until another rack has room, such an index has one stored copy, and one in the leader's memory. The pages of the old index usually make that room.
Meanwhile that server's silence keeps the shelf's parcels from being read, and its loss together with the leader loses those that have moved.

**Test.** The scene `moves/repair-in-a-full-pool`, which fails with either of its planted bugs.
