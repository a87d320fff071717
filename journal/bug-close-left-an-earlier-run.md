# A close succeeded, but left an earlier run's group to the next join

**How it showed.** An independent tester of parcels let a group expire on all servers but a paused one. The next run got `PartlyLost`, and closed its group as the guide says. Its next join got the old remnant, with the same error and the earlier run's parcels. A second close frees the name.

**The cause.** A close ends only the entries of the closer's own record.

**The attempt that failed.** A member remembered a live namesake that was certainly older, and its close ended that one too. Another independent tester found that this lost data.
The remnant is the older group only while the closer's own group lives. Once that has ended, the job's next run joins the remnant, and seals parcels into it.
A repeated close then destroyed those parcels. So did the first close of a member whose group had expired.

**Why no close may end the remnant.** The remnant's own job may be only paused or cut off, and within its keep time. The pool then looks exactly as it does when that job is dead. Its parcels must last until their group ends, and nobody has closed that group.
Nor may a join pass the remnant over. The joiner may be that job after a restart, and must find its parcels. So the name cannot be freed safely, and the bug was that the close said it had been.

**The fix.** The close that ends a member's own group looks for a live namesake that has lost an entry where the closer's group had one. If there is one, it gives `PartlyLost`. The closer's group has ended all the same, and no other group is touched. The caller can then join the earlier group, and close it if nobody needs it.
A close that finishes an earlier, failed close looks too. Any other close of a group that has ended does not, because a later run may have the name by then. So a close that follows a finished one still succeeds.

**The tests.** The script `close_beside_a_namesake`, in the simulator's suite `groups`, demands the error, the earlier run's parcel, and a free name after a close of that group. The planted bug is `close-hides-an-earlier-run`.
The script `close_after_the_next_run_has_the_remnant` runs both ways in which the first attempt lost data.

**The cost.** A close has a new error, and freeing such a name takes a second join and close. No verb was added.

## The report was missed, or went to the wrong member

**How it showed.** An independent tester of that fix closed a group while the remnant's server was still paused, and repeated the close as documented. That succeeded, and the next join got the remnant.
The same tester let a member sleep through the end of its group. Its close then called the job's *next* run an earlier group, once that had lost an entry. Whoever followed the advice would have closed a live group.

**The cause.** The close decided whether to look before its survey, from what the member had known until then.

**The fix.** It looks only if the survey shows its own group as closed, and not expired. It also looks if it is the close that removes that group's tombstones.
Such a repeated close reports nothing if the namesake's lost entry has been replaced, because a later run has then joined that group.

**The tests.** The scripts in `suites/groups/namesakes.rs`, with the planted bugs `repeated-close-hides-an-earlier-run` and `close-blames-a-later-run`. The script `close_after_the_next_run_has_the_remnant` catches `repeated-close-blames-a-later-run`.

**The cost.** None. A repeated close reports nothing if its own group has lost an entry, or if the tombstones are gone by then. The next run's list still gives `PartlyLost`.
