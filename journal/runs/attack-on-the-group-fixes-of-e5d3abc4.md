# An attack on the fixes for groups at e5d3abc4

An independent tester ran the programs of commit e5d3abc4 as separate processes. Commit 8cd8b781 was the control.

## What it found

**Two additions that overlap can still lose a parcel.** Two former servers were added at once to a pool of one, beside an idle group. Neither got its mark, so a join beside the paused first server made a second group, and the parcel expired half-way through its keep time. That happened in both runs, and at 8cd8b781 too. It did not happen when the additions came in turn. [The page on orderly changes](../bug-orderly-changes-lost-a-group.md) describes the cause.

A member that was paused while all three servers were replaced under their old numbers still let a parcel expire. With commit 6c790e54, the parcel stayed in both runs.

A train of pauses still raises a keep time of 4 s to about 11 s for a member of 200 groups, so its pages come back that much later.

## What held

- The other cases that first showed the bugs held, for additions, removals, replacements and a member's own pauses.
- Removals at the same time, an addition during a removal, and additions of fresh nodes at the same time lost nothing.
- A member missed its parcel's server and was killed, and a warden came late. The parcel lasted for its keep time in all 36 runs. The moment of the kill was random, so few runs will have left a mark without a date.
- Eight random walks of 100 s added, removed, restarted and wiped servers under running members, and killed some commands. No list was wrong.
- A member of 600 groups kept them through a replacement, whether it was near, distant or paused.
- Twelve trains of pauses on narrow links ran once on each commit. None lost a parcel at e5d3abc4 alone, and two did at 8cd8b781 alone. Five lost parcels on both, which is a known issue. In two of those, e5d3abc4 lost every group, and 8cd8b781 about four in five.

## A second reading of the changed tests

| What changed | The verdict |
|---|---|
| `mark-has-no-age` and `marked-entries-renew-each-other` also switch off the rule for late watchers. | They are as strict. Seed 297 still catches both, and the added edit alone does not fail it. |
| `last-passing-leaves-no-date` has the same added edit. | It is as strict. Seed 1156 fails with both edits, and with neither alone. That seed no longer notices the first edit by itself, since the new rule makes up for it. |
| `removal-takes-the-last-entry` has a new pattern. | It is as strict, and seed 736 catches it. |
| Seeds 732, 742, 959 and 964 of `groups` erase the mark of the added servers. | They are as strict. They make the same demands of the same state, and 959 and 964 catch `unsurveyed-twin-is-taken`. |
| `die_before_the_date` has moved to the usual seeds, and seed 121 of `parcels` is no longer skipped. | Both are stricter. |
