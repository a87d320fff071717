# A group ended late behind an unwatched mark

**How it showed.** A keep time of 20 s took 33, and so did some seeds of `parcels`.

**The cause.** A mark had no age, so a watcher that came late passed on the whole keep time.

**The fix.** Whoever renews a marked entry records by when it runs out, on the clock of the node's uptime. A watcher passes on no more than that. The bound errs only towards keeping parcels. So pages can still be late if that node restarts, if the renewer dies before it records the time, or by 1% of the age of the two sessions.

**The test.** The simulator's suite `groups` runs `leave_a_mark_unwatched`.

[A group's identity](bug-group-identity.md) explains the design, and what it costs.
