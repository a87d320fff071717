# A name goes back to an earlier group

**The symptom.** On an overloaded machine, the fault test `jobs_come_and_go_while_wardens_and_servers_fail_and_lose_their_disks` failed once.
Just after all wardens had started on old disks, new members listed and read parcels that the judge took for closed. The history was not kept. A failing run now keeps it, and reports its breaches in the order of time.

**The cause.** Seed 1 has this schedule.

| Second | Fault |
|---|---|
| 18.4 | The wardens restart, and their disks are saved. |
| 18.7 to 24.0 | A client is paused. So it is a member of the very groups that are on those disks, which the others then close. |
| 24.6 to 27.4 | All wardens are paused. |
| 27.5 | A server is wiped. |
| 29.6 to 30.0 | The wardens go back to the saved disks. |

The client usually hears of the closes in the last half second before the wardens' pause. If it misses that chance and the one after the wipe, its groups live again, and it seals new parcels into them.
Such a group has lost its name to its successor, and gets it back when that is closed.

With the pause stretched to second 30, four runs of four failed with the same two complaints. Four plain runs beside them passed. That the first failure went this way is an inference.

**The judge was wrong twice.**

- It allowed a seal into a group whose close was forgotten, but demanded that the parcel be gone from its birth. Wardens on old disks cannot always know of a close, and the simulator's oracle allows for that.
  Now such a parcel must be gone after the next close by a member that sealed or listed it. A later job's list may have it only while reporting a loss. What was sealed before the forgotten close must stay gone, as before.
- It took a later namesake's close for proof that the earlier group was empty. In one of these runs a close took from second 10.76 to 11.25, while the next group was joined and closed by 10.86.
  Now a read may succeed for as long as that earlier close is under way. A list may not.

The new judge finds nothing in the eight histories. The play `groups/sleeper-outlasts-a-close` has the first case.

## What is still open

[Decision 630](630-a-close-outlasts-the-wardens-disks.md) has since ended all of this.

After wardens have gone back to old disks, two groups of one name can live. When the one that has the name is closed, the other inherits it. So a job that joins after a confirmed close can get an earlier job's parcels.
Its list gives `PartlyLost`, so only a caller that asks for the survivors sees them. The code of 916cbd94 has the same rules.

The scene `groups/name-goes-back` has three ways there, each with a test that is expected to fail.

1. The earlier group's close was forgotten, as above. **The new judge passes such a flagged list, which the old one did not.**
2. The earlier group was forgotten, and its server was silent while the next was made.
3. The earlier group's close failed beside a silent server, the next was closed, and then the disks were lost.

The judge still complains of the other two.

| Option | Why not |
|---|---|
| End a group when it loses its name, or with its namesake | Nothing records which of two groups is later, and [a like rule lost data before](bug-close-left-an-earlier-run.md). |
| Let nobody inherit a name | A forgotten group that was never closed could never be joined again, and would expire beside a new group that calls itself whole. |
| Put a counter in each label, to tell which group is later | It changes the layout, and was not tried. |
