# A drain took a running job's places

**Who found it.** An independent test of large pools, in [the fix for repairs that waited](bug-empty-shares-stopped-a-repair.md). 80dc559a does not have it.

**How it showed.** A job put a batch, freed it, and put the next. A drain of 1,500 groups took its places between two batches. Its puts then gave `TooManyGroups`, even after the drain had been called off.

**Cause.** The leader took empty shares for any group that the mover could not place.

**Fix.** It takes them only for groups in which the mover has counted a parcel that lacks a copy, and for the indexes while any group has one. Shares of groups without a present member go first.

| Option | Why not |
|---|---|
| A drain takes only the places of groups without a member | A job between two stages has no member, and would get the same error. |
| A group that has lost its place may have any free one | The drain has taken them all. |

**Cost.** A drain waits beside empty shares again, as on 80dc559a, until their groups end. So does a lost index while no pair lacks a copy.

**What is left.** A repair can take a running job's place if no other is empty. We prefer that error to a pair with one copy.

**Tests.** The scene `places/drain-among-empty-shares`, with the planted bug `drain-takes-a-place`, and the guard `drain_takes_a_running_jobs_places`. The order of the shares has no test of its own.
