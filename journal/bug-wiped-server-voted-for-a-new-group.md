# A wiped server voted for a new group

**How it showed.** The simulator found it, in seed 173 of `hazards`. A job had started on two servers of three, and had stopped before the third was back. One of the two then lost its memory, and the other fell silent.
The job's next run got a new group. Its lists gave an error, but nobody renewed the parcels on the silent server, which had lost nothing.

**The cause.** Any two majorities of three share only one server. A server that had been formatted again counted as one that has never had the group.

**The fix.** A format asks the other servers for a living group that names this server and lacks another. If it finds one, or a server does not answer, it says so in the header.
No new group then starts with that server while it and the silent servers together are more than half of the pool.

**The test.** `wiped.rs` runs the case on three, four and five servers, with the planted bug `wiped-server-votes-for-a-new-group`.

**The cost.** A format opens one more session with each other server, and reads its groups' records. The header has one more field.
After such a format, a pool of three starts no job while another server is silent, until the marked server is formatted again. A pool of four is as available as before.

## Reboots in turn, and forced replacements

**How it showed.** An independent tester of this fix rebooted all servers but one in turn, or replaced one by force, under an idle group. The job's next run again got a new group while the last server was paused.

**The cause.** The token of a format that was gone passed for an entry, an addition marked no server, and a creator allowed for only one marked server.

**The fix.** A format or an addition marks its server if a living group has lost an entry, or loses one by that format, and has none on some other server. A creator counts every marked server together with the silent ones.

**The test.** `dwindle` in `wiped.rs`, with the planted bugs `lost-token-passes-for-an-entry`, `added-server-votes-for-a-new-group` and `one-wiped-server-counts`.

Five older scripts made a namesake by wiping two servers in turn. They now erase the mark, so that they still try the rules for a namesake.

**The cost.** An addition reads the groups' records too. More servers get the mark, and a pool of four with two marked servers starts no job while a third is silent. A mark lasts until its server is formatted again when no such group lives.

## Reboots at the same time

Another independent tester rebooted two servers together, and formatted both at once. Each format believed that the other's server still had the group, so neither set the mark.
A blank server now counts as one that lacks every group. The seeds `TOGETHER` in `wiped.rs` test that, with the planted bug `blank-server-passes-for-a-holder`. The cost is that such servers get the mark too.
