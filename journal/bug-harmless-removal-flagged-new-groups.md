# A harmless removal flagged every new group

**Found by** an independent test of the fix in [old disks](bug-old-disks-forgot-confirmed-decisions.md).

**How it showed.** A server was removed in good order, or rebooted. At any later time the warden started on an empty disk. Every new group's list then failed, until `group accept-loss`.

**Cause.** The map showed that memory had gone, but not whether a group had lost anything.

**Fix.** The map has a *toll* (`map/toll.rs`), which says whether any living group is partly lost. It changes in the same revision as the removal or the format. A server that is given up under a provisional map always counts.

**What lost.** A flag for orderly removals would have left every reboot a loss for good.

**Cost.** A few bytes of the map, and a revision when the last flagged group ends. While a flagged group lives, any earlier removal still counts.

**Test.** `a_removal_that_cost_no_group_anything_flags_no_new_one_after_a_loss_of_the_disk`.
