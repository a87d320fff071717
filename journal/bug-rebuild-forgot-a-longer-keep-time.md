# A rebuild forgot a longer keep time

**Found by** an independent test of the operator's commands.

**How it showed.** A group's only server was stopped while a member joined with an hour in place of 5 s. The wardens lost their logs. After `recover` the keep time was 5 s, and the group expired while that member restarted.

**Cause.** A rebuild takes keep times from the labels of a group's shares. The join was confirmed before any label had the new time.

**Fix.** Such a join now waits until one label has it. If no server of the group answers, the group enters another server, and that empty share has the label. It is a share for pairs, so that server's loss alone flags no group.

| Option | Why not |
|---|---|
| Members tell rebuilt wardens their keep times | That needs a new message, and does nothing for a member that has stopped. A keep time exists for just that member. |
| The join waits for the group's own servers | One silent server would keep a restarted job out of its group. |
| Each server stores the longest keep time of any group | After a rebuild, every group might stay for seven days. |

**The first version tied groups to too many servers.** An independent test showed that a pause of 0.3 s, or a round trip of 160 ms, made a group enter up to three servers. Its lists then failed beside two of those that were down. The leader now waits 0.9 s for each step. We also tried entering only one other server. A second test then lost the keep time again when that server was silent too, which `keep_time_is_lost_beside_two_silent_servers` now guards against.

**What is left.** If neither the group's servers nor three others take the label, the join is confirmed without one. The empty share stayed at first, and [tied the group to that server](bug-join-tied-a-group-to-another-server.md).

**Cost.** A join that asks for more than the group was made with costs the leader two small READs on up to three servers, and a WRITE the first time. So does each join of a group that a rebuild or an upgrade has found. Other joins post nothing more.

**Tests.** The scene `groups/keep-time-beside-a-silent-share`, with a planted bug, and the case `recover_forgets_a_longer_keep_time`.
