# A member's own pauses made it renew too few groups at a time

**Who found it.** An independent tester of the core protocol, with real processes.

**How it showed.** A member of 200 groups was 50 ms away. It was paused for 1.75 s again and again, and ran for 70 ms in between. It kept its lease, but only 64 of its groups.

**The cause.** A member of over 64 groups times its renewals, and renews fewer at once if its link seems narrow. That time included its own pauses. So it went down to turns of 64 groups, each of which met a pause or two, and the groups of the later turns expired.

**The fix** is in `renew` in `parcels/member.rs`. A turn in which the member was paused shows only the least that it has cost. It can raise the estimate to that, and otherwise leaves it alone.

We did not simply take the pauses off. A link goes on carrying during a pause, so one pause would then make a narrow link seem wide.

**The test** is `run_paused` in `suites/groups/far_members.rs`.

**The cost.** A timer fires every 30 ms during such a turn. Pauses still count towards the time of a round, since that protects the groups. So a train of pauses can lengthen their keep time to six times a turn with its pauses.

## What is still open

The same tester showed that a member still loses its groups if one round of renewals occupies its link for longer than it runs between two pauses. That took 1,000 groups on 1 Mbit/s, with pauses of 1.75 s and runs of 0.3 s. Earlier commits lost them too.

The groups get a longer keep time only when two slow turns have ended. Such a turn spans several pauses, and in each of those the watchers age the words between the member's READ and its CAS. No fix has been tried. Seed 2000000301 of `groups` shows it, among the known issues.
