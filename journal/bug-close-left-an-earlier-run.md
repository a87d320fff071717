# A close leaves an earlier run's group to the next join

**How it shows.** An independent tester of parcels let a group expire on all servers but a paused one. The next run got `PartlyLost`, and closed its group as the guide says. Its next join got the old remnant, with the same error and the earlier run's parcels. A second close frees the name.

**The cause.** A close ends only the entries of the closer's own record.

**The attempt that failed.** A member remembered a live namesake that was certainly older, and its close ended that one too. Another independent tester found that this lost data.
The remnant is the older group only while the closer's own group lives. Once that has ended, the job's next run joins the remnant, and seals parcels into it.
A repeated close then destroyed those parcels. So did the first close of a member whose group had expired.

**Why it is open.** We undid the fix, because an error and a second close do less harm than lost parcels. Ending the remnant first, from a fresh survey, would only narrow the race, since a closer can stall between the survey and its CAS.

**The tests.** The known issue is `close-leaves-an-earlier-run` in [`seeds.py`](../testing/known-issues/seeds.py).
The script `close_after_the_next_run_has_the_remnant` in the simulator's suite `groups` runs both ways in which the attempt lost data. It fails with the attempt, and passes without it.
