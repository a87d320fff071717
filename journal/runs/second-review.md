# A second review of groups, and of some late changes

The [first review of groups](review-of-groups.md) made five fixes of its own. Another independent reviewer attacked those, by reading and with the simulator. No real processes were used.

## The five fixes

| Fix | Verdict |
|---|---|
| A watcher heeds a mark on an entry that its record does not name. | [Broken, and fixed](../bug-mark-on-an-unknown-server.md). A parcel was lost if that entry's server was silent. |
| A removal passes on the tokens and the tombstones that only the leaving server has. These are two fixes. | [Broken, and fixed](../bug-removal-took-the-last-entry.md). A list was short if the leaving server had the group's last entry. |
| A member finds many unnamed entries at once, and its renewals wait for no paced READ. These are two fixes. | Reading found nothing. |

## Changed tests

| Test | Verdict |
|---|---|
| `a_very_late_commit_corrupts_the_batches_in_its_old_slots` | The old test was wrong, because a commit writes no body into a slot that it takes from. The new one still demands the exact set of corrupt slots, and its bound on missing pages is no wider. This was judged by reading. |
| `outsleep_a_half_closed_group`, which had been deleted after it failed | The script demanded too much, and should have been replaced. Its stall ends the creator's sessions. In 83 of 400 seeds the creator then joined before it reached the closed server again, which the rules allow, and a list failed. Each failure that was looked at was `GroupEnded`. The script is back. With a stall that keeps the sessions, it makes the old demand. With the long stall it excuses only `GroupEnded`, and then demands a whole new group. Both variants also demand the old parcel's page back. |
| The planted bugs `removal-forgets-an-entry`, `unnamed-entries-expire` and `twins-stay-apart` | Each takes away its own mechanism, and fails its own script in every seed that was tried. |
| The planted bugs `removal-hides-a-loss` and `forgotten-before-erased` | They plant the same faults as before, in the new code. |
| The planted bug `unsurveyed-remnant-is-joined` | It was aimed at other code when the script was deleted. Its old target, the new survey after a creator meets a linked entry, now has no planted bug. The restored script passes without that guard. |

## A cost that is meant

A run that misses a server while it makes its group gets `PartlyLost` if an earlier run's parcels have expired there. The design demands that error, because the run cannot tell those parcels from its own job's.

## Late changes

Reading found no lost data and no wrong answer in these: finishing the frees of the dead, freeing parts whose root's server was formatted, lending a seat to a group's end, refusing stray regions, taking the replies of paced READs early, keeping a refill that was claimed before a confirmed return, and the age of a watcher's first session.
