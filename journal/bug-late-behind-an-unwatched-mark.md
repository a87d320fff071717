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

## A renewal was cut short before its date

**How it showed.** The simulator found it, as seed 121 of `parcels` among others. A member renewed a marked entry, and the member or the server stopped before the date was written. A watcher that came 15 s later passed on the whole keep time.

**The cause.** The mark and the date are two words, so one CAS cannot change both. A watcher took a heartbeat without a date for a new one, however late it had come. Another server's watcher also gave such a heartbeat a date, counted from when it met it.

**The fix.** A join returns only when its mark has a date, and no date is earlier than the one before. So a heartbeat without a date is a renewal that nobody has been told of.

- A watcher that has not seen such a heartbeat appear goes by the entry's last date. If there is none, it passes no time on. The mark stays either way, so the other entries end only when their own servers have answered for a whole keep time.
- A watcher dates only the heartbeats that are newer than its own lookup.
- A joiner whose date has lost to an earlier one writes it again.

A date cannot hold an uptime of over a year. On such a machine, a late watcher still passes on all the time.

We did not write the date first, because it could attach itself to another member's later renewal, and end a group early.

**The tests** are in `suites/groups/dates.rs`. Two scripts demand that the group ends in time, and three that its parcel stays for the keep time.

**The cost.** A watcher takes one more round trip when it has changed an entry. A joiner from before this fix does not write a lost date again.

## Spent marks renewed each other

**How it showed.** The simulator found it, as seed 200500585 of `parcels` at commit 76cae73e. Three entries had marks whose dates had passed, and the group ended about 3 s after its entries would have.

**The cause.** A last passing gives a new heartbeat to each entry whose word may lag behind its count. It did that even when its own mark had run out. The other marks then looked new, and were passed on in their turn.

**The fix.** A join gives two scans more than the keep time. So a mark with no more than that left owes nothing, and changes no heartbeat for that reason. This costs nothing.

**The test** is `run_spent` in `suites/groups/dates.rs`, which starts the watchers in 121 orders. The group now ends within 3.5 s of its keep time in all of them. Before, 28 took longer, and one took over 4.5 s. That seed itself no longer takes the same course.

[A group's identity](bug-group-identity.md) explains the design, and what it costs.
