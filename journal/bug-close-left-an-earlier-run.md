# A close left an earlier run's group to the next join

**How it showed.** An independent tester of parcels let a group expire on all servers but a paused one. The next run got `PartlyLost`, and closed its group as the guide says. Its next join got the old remnant, with the same error and the earlier run's parcels.

**The cause.** A close ended only the entries of the closer's own record.

**The fix.** A member remembers a live namesake that is certainly older, and its close ends that one too. It is certain only if every server answers, its own group has lost nothing, and the namesake has lost an entry on a server that its own group has. In any other case the namesake stays, since it may be the next run's.

**The test.** `close_beside_a_namesake` in the simulator's suite `groups`, with the planted bugs `close-leaves-a-predecessor` and `close-ends-a-successor`.

**The cost.** A member of the earlier run that is still running gets `GroupEnded`, as it would have if the two runs had met. If both groups have lost a server, the job still has to close twice.
