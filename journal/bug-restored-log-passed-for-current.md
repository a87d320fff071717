# A restored log passed for current after a power cut

**Found by** an independent random test of the wardens.

**How it showed.** A warden's directory was backed up, and a job then made a group. All servers lost their memory, and the warden started on the backup. The job joined again, and listed nothing, with no error.

**Cause.** Only the servers' marks could show that a log was old. With no mark left, the wardens assumed a plain power cut.

**Fix.** The disks now give evidence too.

1. Each write stores the file's time of birth and a count of writes. The count also goes into the *name* of an extended attribute. So a copy has another birth, and a file that was overwritten in place is behind its attribute. Such a disk is *doubted*, as an empty one is, until it has caught up.
2. A cold start doubts its state unless most of the last voters answer from disks that are not doubted. That covers `warden remove` of a majority too. The doubt is part of the replicated state, so a second restart does not lose it.
3. Most servers' marks clear the doubt. Without those, the wardens rebuild as if they had seen a later mark, and new groups are `PartlyLost` until `group accept-loss`.

| Option | Why not |
|---|---|
| Doubt every log after a power cut | Every power cut would need an operator before any new job could list. |
| The file's `ctime` | Kubernetes may change a volume's owner at each mount. |
| The count as an attribute's value, or in a second file | `cp -a` restores those along with the log. |

**What no fix can cover.** Take two runs. In the first, the power fails at noon. In the second, the wardens' block devices are snapshotted at noon, a job makes the group `x`, the power fails, and the snapshots are restored. Every disk and every server then has the same bytes in both runs, and a new client joins `x`. In the first run `x` is new, and its list must succeed without an operator. So it succeeds in the second. The same holds for a file that is overwritten in place where there are no extended attributes, and for an untouched original whose copy has gone on elsewhere. [A member that has kept running gets an error](713-the-log-is-believed-when-the-marks-prove-it.md#what-nobody-can-tell-apart).

**Cost.** Three system calls for each write of the log, which we did not time. Log 3 and the wardens' messages gain a flag each. A current log that was copied, or a standby's after its voter's removal, needs `group accept-loss` if half of the servers are lost before the wardens have read their marks.

**Tests.** In `cold_starts.rs`: `a_job_hears_of_a_loss_that_a_restored_log_has_forgotten` and `a_log_that_is_restored_in_place_is_doubted_too`, with three planted bugs. `a_plain_power_cut_flags_no_new_group` and `the_servers_clear_a_current_copy_of_the_log_for_good` check the other side.
