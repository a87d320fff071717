# Wardens on old disks forgot what they had confirmed

**Found by** a review of the documented limits, and by independent tests of the wardens.

**How it showed.** Each of these ran on real processes, except the last two.

- A server was drained and then rebooted. The warden started on an old disk while the other server was paused. It overwrote that server's map, and freed every moved parcel.
- A group's only server rebooted while the warden lost its disk. The job listed nothing, with no error.
- After a restart beside one dead and one blank server, nothing was decided, while `health` and `doctor` passed. No command helped.
- A name got two groups, and a new group ended, because joins were answered before every server was read.
- A paused leader opened a share after its successors' survey.

**Cause.** The wardens acted before they knew whether their log was current. A change was confirmed even if no server had it, and a cold start lifted its map above any that it had not seen.

**Fix.**

| Rule | Where |
|---|---|
| A new group, a close, a change and a move need a mark on half of the servers. A blank server counts as written, and never as read. | `admin/leader/marks.rs` |
| A cold start goes on if most marks were read and none is ahead. Otherwise it waits for every silent server. | `admin/leader/adoption.rs` |
| Its map is provisional meanwhile, and loses to any later one. Formats, drains, removals, evictions and reloads of keys are carried over. Under it, no parcel is called gone and no orphan is freed. | `map/adoption.rs` |
| Wardens that have forgotten something let nobody join until every server is surveyed or lost. If one is lost, new groups are `PartlyLost` until their name is closed, or `keelring group accept-loss`. | `map/groups/recovery.rs` |
| A cold start's survey fences the free places. | `admin/leader/shares.rs` |
| `doctor` shows a wait, with the way out. A `""` in the warden's file gives up only a founding server, and no later one of its number. | `admin/leader/adoption.rs` |

The special cases for blank and unconfirmed regions are gone, and so are the rules for groups that were served while they might have been closed.

**What lost.**

- *Waiting without a map.* A power cut from which one server returns late would leave the pool blank, and a dead server of two could not be removed.
- *A mark for each join and each share,* with no survey after a proven start. We built that first. Jobs then could not join or seal while most servers were silent, which three scenes demand. Members repeat their joins anyway, and a share is its own trace.
- *Deleting namesakes.* A close that fails beside a silent server leaves a live share. After a loss of the disks, that name still has two groups.
- *Refusing a command without committing the refusal.* A late duplicate then took effect after the wait, and undid a later command. Seed 1418 of `operators` showed that.

**Cost.** A new group and a change take one more round trip to half of the servers, and fail while most are silent. A restart of all wardens beside one dead server of two stops joins until it returns or is removed. So does a power cut while any server stays away. Reads of lost parcels give `Busy` meanwhile, and a dead sealer's parts stay. We did not time any of this.

**What is left.** Old disks pass for current if every server with a later mark has lost its memory. They can also pass if a server that was removed by force runs again, and those that stored its removal are silent.

**Tests.** `testing/models/marks.pml` holds for two and three servers, and fails with each of five faults. The scenes are `groups/old-disks-beside-blanks`, `leaf-of-a-forgotten-move`, `forgotten-name`, `join-before-the-format`, `restart-beside-a-dead-half`, and the further seeds of `old-disks-and-no-share` and `leader-outlives-a-cold-start`. On real processes there is `wardens_that_restart_beside_a_dead_half_say_so_and_let_it_be_removed`.

Two tests demanded the bug, and were replaced. `lose_the_majority_after_the_read` wanted a limit confirmed that a minority had, and now forbids that. `groups/name-goes-back` made its second group beside a forgotten one, and now makes it after a failed close.

Two more were changed. `ask_for_a_reserved_number` now makes its group before most servers fall silent. `groups/rejoin-unseen` counted a keep time from before a format, whose length varies by 1 s, so 7 of 1,120 seeds failed before this fix too. The new verbs made one of those a tested seed. The scene now allows that second, only for a format beside a frozen server.
