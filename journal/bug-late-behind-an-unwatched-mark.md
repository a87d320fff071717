# A group ended late behind an unwatched mark

**How it showed.** A keep time of 20 s took 33, and so did some seeds of `parcels`.

**The cause.** A mark had no age, so a watcher that came late passed on the whole keep time. So did a watcher whose server had been down.

**The fix.** Whoever renews a marked entry records by when it runs out, on the clock of the node's uptime. A restart sets that clock back, so each watcher also notes on its own clock when it first saw the entry's heartbeat. A watcher passes on no more than either clock allows, within [two limits that protect parcels](bug-dated-marks-ended-groups.md).

**The tests.** The simulator's suite `groups` runs `leave_a_mark_unwatched` and `restart_under_a_mark`.

**The cost.** A watcher keeps a few words for each marked entry.

## What is still open

Pages can still be up to a keep time late in two cases. Both have a test among the known issues.

- **The marked entry's node restarts, and no watcher that saw the mark is back within a minute.** No clock then spans the outage. The node could tell its machine's uptime, which would change the handshake.
- **The renewer dies between its mark and the date, and nobody watches that server.** This is seed 5000469 of `parcels`, in which a restart was at first taken for the cause. The mark and the date are two words, so one CAS cannot change both. A date that is written first could attach itself to another member's later renewal. That would end a group early, so we kept the order that can only end it late.

[A group's identity](bug-group-identity.md) explains the design, and what it costs.
