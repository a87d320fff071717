# Thousands of groups expired under a running member

**Who found it.** An independent tester of groups, on commit ea04bdd8.

**How it showed.** With no fault, an idle member lost its groups if it had 9,000 at a round trip of 0.5 s, 6,000 on a link of 1 Mbit/s, or 700 on 125 kbit/s.

**The cause.** The member read all its entries, and then changed them all, in lists of 4,096 that went one after another. Watchers aged each word between its READ and its CAS, so the CAS lost.
On a narrow link, one list also took long enough to end the session, and a round of renewals took longer than the keep time.

**The fix.** The lists go side by side. A member of over 64 groups times its renewals. If they are slow twice in a row, it renews only as many entries at a time as the link carries in 0.4 s. It also gives its groups a keep time of at least six rounds.

Our first version sized those turns by the session's general estimate of the link, which one late reply can shrink. A second independent tester then lost most of 4,000 groups by one pause of 0.35 s, which the old code had survived.
A third lost 250 groups on a distant link of 125 kbit/s, because [the fix for trains of pauses](bug-trains-of-pauses.md) took that link for a pause and tried many ages of every word. Those first guesses are now few. `run_crawling` tests that.

The change shifted seed 60 of `leases` into an older fault. The window for READs grew to its maximum on a link of 10 Mbit/s, because a probe that had waited behind a commit was taken for the link's distance. The guard against that now holds on every link, and not only on narrow ones.

**The tests.** `renew_many` and `renew_many_through`, in `far_members.rs`, with the planted bugs `long-renewals-on-a-narrow-link`, `one-slow-turn-narrows-the-link` and `groups-expire-between-rounds`. No test fails if the lists go one by one again, since the longer keep time then covers for that.

**The cost.** Such groups keep the longer time for good. It is about 30 s for 700 groups on 125 kbit/s, and 6 s or more for a member that is 0.5 s away.
A link that narrows so suddenly that one round outlasts the keep time has cut the member off for that time, and groups are then lost as the documents say.
