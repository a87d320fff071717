# A group ended late behind an unwatched mark

**How it showed.** A keep time of 20 s took 33, and so did some seeds of `parcels`.

**The cause.** A mark had no age, so a watcher that came late passed on the whole keep time. So did a watcher whose server had been down.

**The fix.** Whoever renews a marked entry records by when it runs out, on the clock of its machine's uptime. Each watcher also notes on its own clock when it first saw the entry's heartbeat. A watcher passes on no more than either clock allows, and [leaves the mark in place meanwhile](bug-dated-marks-ended-groups.md).

At first the date was on the node's uptime, which a restart sets back. The simulator showed that as seed 9002037 of `hazards`, and an independent tester as seed 300003832 of `parcels`. A node now also tells a client when it started, on its machine's clock. A reboot can still only make a date seem later.

The end of a mark also changed the word, so watchers began their count again. With the other small delays, that made seed 396 of `parcels` late. They now count on.

**The tests.** The simulator's suite `groups` runs `leave_a_mark_unwatched` and `restart_under_a_mark`.

**The cost.** A watcher keeps a few words for each marked entry. The handshake has the new time in bits that were zero.

## The last passing left a mark without a date

**How it showed.** The simulator found it, as seeds 72006721 of `parcels` and 73001664 of `hazards` at commit e55a8296. A warden came late to a server, and gave the group's other entries a whole new keep time.

**The cause.** In its last passing, a watcher gives the other entries a new heartbeat, which makes their dates void. It did not date them again, since it then takes their marks away. But it spares a mark that has more time than it gave, as that of an unwatched entry has.

**The fix.** Every passing dates the marks that are left.

**The test** is `pass_a_mark_to_an_unwatched_server` in `suites/groups/guards.rs`.

**The cost.** The last passing takes one or two more round trips, in the background.

## What is still open

Pages can still be up to a keep time late if the renewer dies between its mark and the date, and nobody watches that server. The script `die_before_the_date` shows that, among the known issues. So does seed 121 of `parcels`, in which the server stops at that moment. The mark and the date are two words, so one CAS cannot change both. A date that is written first could attach itself to another member's later renewal. That would end a group early, so we kept the order that can only end it late.

[A group's identity](bug-group-identity.md) explains the design, and what it costs.
