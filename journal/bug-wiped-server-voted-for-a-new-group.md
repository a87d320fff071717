# A wiped server voted for a new group

**How it showed.** The simulator found it, in seed 173 of `hazards`. A job had started on two servers of three, and had stopped before the third was back. One of the two then lost its memory, and the other fell silent.
The job's next run got a new group. Its lists gave an error, but nobody renewed the parcels on the silent server, which had lost nothing.

**The cause.** Any two majorities of three share only one server. A server that had been formatted again counted as one that has never had the group.

**The fix.** A format asks the other servers for a living group that names this server and lacks another. If it finds one, or a server does not answer, it says so in the header.
No new group then starts with that server while it and the silent servers together are more than half of the pool.

**The test.** [`wiped.rs`](../testing/sim/src/suites/groups/wiped.rs) runs the case on three, four and five servers, with the planted bug `wiped-server-votes-for-a-new-group`.

**The cost.** A format opens one more session with each other server, and reads its groups' records. The header has one more field.
After such a format, a pool of three starts no job while another server is silent, until the marked server is formatted again. A pool of four is as available as before.
