# A mark inherited the date of an old mark

**How it showed.** An independent tester of parcels had a join miss a server, 65,536 heartbeats after another join had. The parcel on that server went 10 s into a keep time of 20 s.

**The cause.** A date names its mark by the heartbeat, which has 16 bits, and stays when the mark goes. The second joiner took the old date for its own.

**The fix.** Whoever renews a marked entry replaces a date that is too early for that renewal. A watcher that reads the old date before then [leaves the mark in place](bug-dated-marks-ended-groups.md#a-member-had-only-29-s-to-come-back).

**The test** is `meet_an_old_date` in `suites/groups/outages.rs`.

**The cost.** None was found.
