# A test of the fixes to groups

An independent tester tried to break the fixes to groups and parcels that came between b976c560 and e1170141. The tests ran the unchanged programs of e1170141, as separate processes on four busy cores.

## What was found

1. **A wiped server can still vote for a new group.** An idle group had a parcel on server 0. The other servers rebooted in turn and were formatted, and the job then joined during a short pause of server 0. It got a new group, its lists gave an error, and the parcel expired while it ran. The same happened when a server was replaced with `remove --force` and `server add`. `has_partial_group` takes the token of a lost format for an entry, and an addition never asks it. All six runs of four variants showed that.
2. **Closing clients can end a running member's group.** They now age a word every half second, while a member's renewal counts on a whole second. A member that was 0.62 or 0.7 s away kept its lease and lost its parcel, in five of seven runs. It did so in none of four on b976c560. At the promised 0.5 s nothing was lost, but a word fell from 4.9 s to 1.9 s.
3. **Removals that overlap often lose their own session,** and then advise `--force` for a healthy server. That happened in seven of nine runs from 20 or 50 ms away, and in none of four on b976c560. A second run succeeds.
4. **The planted bug `removed-server-links-an-entry` survived** in both of two runs. In its script, the member now hears of the removal before its stall ends.

Two earlier finds still show. A close beside a distant creator left 17 of 20 new groups with a needless `PartlyLost`. And after another server's reboot, a join got a longer keep time although a silent server had an entry, whose parcel then went on the old time.

## The fixes

| Fix | Verdict | Evidence |
|---|---|---|
| [No keep time before the catch-up](../bug-keep-time-ran-before-the-catch-up.md) | It holds. | All seven of the original cases were run. |
| [Two removals at once](../bug-two-removals-erased-a-loss.md) | No loss was erased, but see find 3. | The original cases were run, and others with up to four removals. |
| [An inherited date](../bug-mark-inherited-an-old-date.md) | It holds. | The original case was run. |
| [A wiped server's vote](../bug-wiped-server-voted-for-a-new-group.md) | Its own case holds, but see find 1. | Thirteen variants were run. |
| [Brief watchers](../bug-short-lived-watchers-reclaim-nothing.md) | It helps, and causes find 2. | A keep time of 20 s took 22 to 26 s with the original lives, where it had taken up to 38 s. With lives of 0.8 s it took 30 s. |
| [Dated marks](../bug-dated-marks-ended-groups.md), [late marks](../bug-late-behind-an-unwatched-mark.md) and [lost marks](../bug-mark-lost-with-its-server.md) | No early end was found. | Fourteen runs had marks under pauses, restarts, wipes and removals. The fixes' own cases were only read. |
| [An inherited entry](../bug-inherited-entry-was-not-renewed.md), [an empty survivor](../bug-empty-survivor-left-no-tombstone.md) and [a dead creator's entry](../bug-new-group-took-a-closed-groups-entry.md) | No fault was found. | They were only read. |
| [A stall through a removal](../bug-removal-forgets-what-it-knew.md) | No fault was found, but see find 4. | It was only read. |

Fourteen random runs of 70 or 80 s had short jobs under kills, pauses, cuts, wipes and replacements. In the first eight, the script could not restart a removed node. One run raised an alarm. In the one job that was traced, a forced removal had taken the group's only entry, so a new group was right.

## The changed tests

| Change | Verdict |
|---|---|
| The checker excuses a parcel that a list lacks, if the list tells of a loss and the audit has found damage by an overdue WRITE. | It is within the brief. Such a list is not silent, and the client's own report cannot grant the excuse. |
| The checker counts a keep time only from a node's catch-up. | It is looser. The brief lets such a node refuse new leases, but does not say that a group's pages may be late there. The guides do say so, and the alternative loses parcels. The excuse has no bound of its own. |
| The simulator's wardens catch nodes up. | Real wardens do so. The simulated command does not suffer its warden's faults, which is a little kinder. |
| An operator vouches for a node in three older scripts. | Their limits are the same, but their scenes are easier, by the same excuse as the checker's. |
| `remove_a_mark` counts its upper limit from the wardens' start. | It is looser by the length of the removal, and its lower limit is the same. The brief's need for a watcher covers that. |
| `wait_for_both_servers` pauses its member for longer, and `restart_under_a_mark` without a watcher is now a usual seed. | Both are stricter. |
| `create_beside_a_late_link` ends an entry only in its case with a loss. | It is as strict. |
| Three planted bugs of groups were rewritten, and seventeen are new. | The three plant the same faults. All but the one of find 4 were caught. |

The changes to planted bugs outside groups were not judged.
