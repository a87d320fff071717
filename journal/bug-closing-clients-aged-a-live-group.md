# Closing clients aged a distant member's group to its end

**How it showed.** An independent tester of the fixes to groups found it. A member was 0.62 s or more away, and near clients kept connecting and closing. The group ended, although its member ran and kept its lease.

**The cause.** A member repeats a renewal that has lost to a watcher's ageing. That relied on a second between two ageings. Since [a closing client hands its count over](bug-short-lived-watchers-reclaim-nothing.md#groups), the word could change within each of the member's round trips, so every repeat lost.

**The fix.** Ageing only takes steps of 0.1 s off the word, so the member knows every word that can follow. A repeat has one CAS for each of the next two seconds' words, and at most one of those wins.

**The test** is `renew_beside_closing_clients` in `suites/groups/guards.rs`. Without the fix, it loses the group from 0.55 s on.

**The cost.** A repeat takes up to 21 CAS verbs in place of one, in the same round trip. Renewals are not paced, so all of a client's repeats on one server share 512 verbs. A client that must repeat more than 24 renewals at once therefore covers fewer ages, and one with over 256 gains nothing.
