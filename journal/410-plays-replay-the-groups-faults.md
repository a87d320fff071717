# Plays replay the groups' faults

## The problem

Groups moved from the servers to the wardens, and the old design was deleted. Its 5,292 lines of scenes held the only record of some 150 ways in which groups had
once gone wrong. Most of them steered by the old mechanism: they stalled the step `group.link`, or edited an entry's word. None of that compiles now. But the *faults* still
happen, and users must still see the same. This entry was written by somebody who wrote none of the new design's code.

## Options

| Option | Verdict |
|---|---|
| Port each script in Rust. | About 4,000 lines, each with its own hand-written demand. Each old script checked only the one thing that its bug had broken. |
| Rely on the storms and their log of parcels. | That log excuses every group that may have lapsed. Storms and crash points found two of the twelve bugs below. |
| Steps as Rust enums. | Checked by the compiler, but `rustfmt` gives each step a line, so no shorter. |
| **Steps as text, with one strict oracle.** | Chosen. A scene is two or three lines, variants are `[x\|y]`, and every answer of every call is judged. A typo is a panic in the first run. |

[`PLAYS.md`](../testing/sim/PLAYS.md) has the words. Three things come with every play for nothing:

- Each variant runs again while leaders keep being killed and deposed, unless its timing needs steady wardens.
- At the end a newcomer lists each group and closes it. No page, share or group may be left.
- Where an old script stalled one named step, the play holds up *each* message, or strikes between *each* two verbs, in turn.

The same words make random plays, which are the suite `groups`. They have old disks too.

## What it found

The first run passed 3,026 of 3,092 seeds. These failures were the product's, and each was fixed.

| Found by | What users would have seen |
|---|---|
| `lost-server` | After a forced removal and an addition under the same number, no group could ever seal there. |
| `leader-sleeps-in-an-opening` | A paused leader's late WRITE spoiled the next group's label. After a loss of the wardens' disks, the job got an empty list and no warning. |
| `forgotten-close`, random plays, the history on real processes | Old disks gave the name back to a closed group, and its living successor could not be joined. |
| `forgotten-keep-time` | Old disks ended a group of an hour after 4 s. |
| `foundings` | In a pool that was founded again from a smaller file, a list left a healthy server out. |
| `member-on-silent-servers` | A new leader took a seat that was lost long ago for proof of a death, and freed a running member's parcels. |
| `rejoin-unseen`, `parcels` | A server that came back with a dead member's unfenced seat began the keep time again. |
| `rejoin-interrupted` | A late copy of a dead member's request put its group's end off by 5 s. |
| `failovers` | A change of leader before the fence put it off by 8 s. |
| `narrow-wardens` | At 125 kbit/s the leader broke its own session at each attempt, and never freed anything. |
| `handovers` | After a rollback that nobody noticed, a share was never freed, and its place never opened. |
| `leases/congested` | 6,400 first seals at once made 6,400 calls of the leader, and held up a renewal. |

My own wrong guesses cost as many runs. I took a seal that succeeds after `GroupEnded` for a bug, but seals ask no warden, so only a *confirmed* close can stop them.
I counted a keep time from the return of a join whose client had been paused. And nine of 25 planted bugs survived the first plays.
The simulated line repeats requests for 3 s, which tells forgetful wardens what they have lost, so plays about forgetting now wait for those repeats to end.

Planted bugs also showed where a replay had lost its point. Four of the 29 that the old scenes caught in code that remains survived at first: two plays had too few timings,
one left a part on the server that had to be empty, and the short hash of a format now matters only to references. A second reader found two more dropped faults, a distant operator and a narrow bystander.

## Where the demands have changed

Stricter: a cut or a wipe costs no group an entry, so `PartlyLost` is now a failure unless a server that the group has sealed on has lost its memory. A list must be whole even if
its group ends meanwhile. Parcels have contents, which are read back. The five known issues about late ends and the dead sealer are ordinary plays.

Different, because the wardens now decide:

- A join that was refused for want of servers now succeeds. The plays demand instead that it gets the same group, and that the list fails while a share is silent.
- There are no namesakes among living groups, so no close gives `PartlyLost`, and no member is in doubt about its group.
- No group ends without a leader, so the variants in which only clients timed it have wardens now. Searchers of orphans are still tried without them.
- A job that restarts after its group has expired beside a silent server gets a new, whole group. It used to get the remnant, and `PartlyLost`.

Weaker:

- With restless wardens, a play allows a second keep time before its pages are due. Only its steady runs test the 5 s.
- While half of the servers or more are silent, a dead member's group stays (`rejoin-and-lose-the-other` and `-others`). The old entry on the one server that was left ended on time, and could end under a member.
- `TooManyGroups` comes from a group's first seal, and no longer from its join.
- Brief clients come one at a time, and no longer by the dozen, since they age no group. Four distant members close at once, and not eight, since the leader does their work.

## From the old scenes to the new

The old names are functions of `testing/sim/src/suites/groups` at 325c1a76. The new ones are scenes `groups/…`.

| Old | New |
|---|---|
| `close_late` | `late-close` |
| `close_again_on_new_servers`, `close_long_after_the_end` | `close-long-after` |
| `leave_a_remnant`, `follow_an_expired_run` | `remnant`, `keep-time` |
| `seal_into_a_closed_remnant`; `seal_after_a_close` | `closed-remnant`; `seal-after-a-close` |
| `start_in_a_partition`; `start_beside_a_stranded_member` | `partition`; `stranded-member`, `stranded-close` |
| `start_with_a_server_down`, `join_through_a_late_entry` | `most-servers-down` |
| `restart_beside_a_wiped_server`, `dwindle`, `outvote_an_idle_group`, `shrink_around_an_idle_group` | `outvoted`, `rejoin-unseen` |
| `outgrow_a_group`, `overlaps::play` | `outgrown`, whose additions overlap and are killed at random |
| `miss_a_namesake`, `outlast_a_namesakes_tombstone`, `outlast_an_empty_survivor`, `remove_a_namesakes_tombstone` | `hidden-parcel`, `loss-outlives-the-servers` |
| `close_beside_a_namesake`, `close_after_the_next_run_has_the_remnant`, `repeat_a_close_beside_a_remnant` | `close-beside-a-hidden-parcel` |
| `miss_a_replacement`, `keep_a_group_that_seems_ended`, `stay_in_doubt` | `missed-replacements` |
| `overtake_a_creator`, `overtake_a_far_creator`, `outsleep_a_closed_group`, `outsleep_a_half_closed_group`, `end_under_a_joiner`, `take_over_unlinked_entries` | `overtaken-join`, `dead-joiner` |
| `link_after_a_close`, `race_a_late_link`, `extend_into_a_closed_twin`, `link_a_dead_creators_entry`, `extend_to_a_dead_creators_entry`, `share_a_dead_creators_entry` | `overtaken-seal`, `seal-across-a-close` |
| `extend_during_a_close` | `overtaken-call` |
| `name_an_entry_late`; `parcels::outsleep_an_entry` | `leader-sleeps-in-an-opening`; `leader-sleeps-in-an-end` |
| `race_creators`; `race_a_close`; `restart_near_the_end` | `racing-creators`; `racing-a-close`; `restart-near-the-end` |
| `end_by_name`; `join_when_evicted` | `ended-by-name`; `evicted` |
| `mix_keep_times`, `miss_a_server`, `extend_a_longer_group`, `lengthen_in_an_outage`, `add_an_entry_and_leave`, `join_beside_a_longer_lease` | `longest-keep-time` |
| `die_between_renewals`, `follow_a_dead_joiner` | `dead-joiner` |
| `miss_a_rejoin`, `rejoin_soon_after`, `leave_a_mark_unwatched`, `pass_time_to_and_fro`, `mark_a_replacement`, `mark_an_unknown_server`, `lose_a_mark`, `lose_a_mark_unseen`, `remove_a_mark`, `remove_the_last_renewals`, `restart_under_a_mark`, `rejoin_after_the_witness_is_lost`, `pass_a_mark_to_an_unwatched_server`, `meet_an_old_date`, all of `dates` | `rejoin-unseen` |
| `pass_on_a_spent_mark`, `end_beside_a_silent_server`, `expire_beside_a_silent_server` | `rejoin-beside-a-dead-server`, `expiry-beside-a-silent-server` |
| `join_in_a_pause`, `join_after_a_return` | `rejoin-and-lose-the-other`, `rejoin-and-lose-the-others` |
| `pass_on_an_older_mark`, `pass_on_a_mark_that_lags` | `rejoin-twice` |
| `pause_a_joiner_that_misses_a_server`, `rejoin_during_a_removal` | `rejoin-interrupted` |
| `remove_an_unwatched_server` | `expiry-beside-a-removal` |
| `wait_for_both_servers`, `pause_the_wardens_too`, `pause_with_the_warden`, `remove_a_spent_mark` | `outage-of-all-servers` |
| `wait_for_a_node_to_catch_up`; `ask_a_node_that_is_behind` | `node-that-is-behind`; `node-in-doubt` |
| `cut_one_link`, `remove_the_proof_of_a_loss`, `replace_a_replacement_last` | `member-cut-off`, where nothing is lost any more |
| `outlast_the_retired_formats`; `replace_a_server_often` | `sleeping-member`; `orderly-replacements` |
| `outlast_restarts`; `die_after_restarts`; `outlast_pauses` | `far-member-in-restarts`; `death-after-restarts`; `far-member-in-pauses` |
| `outlast_resets_among_brief_watchers`, `renew_beside_closing_clients`, `run_aged`; `watch_briefly` | `far-member-among-brief-clients`; `expiry-among-brief-clients` |
| `die_on_a_slow_server`; `join_beside_a_slow_server`, `create_from_afar` | `death-on-a-slow-server`; `join-beside-a-slow-server`, `crowd` |
| `pause_often` | `train-of-pauses`, `lease-in-a-train` |
| `drain_a_server`, `drain_for_long`; `end_without_a_seat` | `long-drain`; `no-seat` |
| `lose_a_server`; `survive_on_an_unknown_server`; `restart_on_a_wiped_server` | `lost-server`; `survivor-on-an-unknown-server`; `loss-beside-a-silent-server` |
| `remove_the_only_witness`, `replace_the_witness`, `remove_the_last_entry`, `remove_two_at_once`, `remove_without_room` | `loss-outlives-the-servers` |
| `extend_during_a_removal`, `extend_through_a_whole_removal` | `seal-during-a-removal` |
| `list_during_a_replacement`; `list_while_a_server_returns` | `lists-during-a-replacement`; `lists-while-servers-return` |
| `remove_half_a_close`; `remove_from_afar` | `removal-after-half-a-close`; `removal-beside-lossy-groups` |
| `damage_a_root`, `repair_a_root_away`; `damage_an_open_parcel` | `damaged-root`; `damage-to-an-open-parcel` |
| `lose_a_root`, `leave_an_orphan_without_a_seat`; `lose_links` | `lost-root`; `lost-links` |
| `draw_a_lookalike_format`, `resemble_a_retired_format` | `lookalike-format` |
| `cut_off_a_seal`, `die_half_way` | `death-in-a-seal`, `death-in-a-free`, `death-in-a-long-free` |
| `fail_a_seal`; `delay_a_root`; `delay_a_root_on_a_draining_server` | `failed-seal`; `late-root`; `late-root-in-a-drain` |
| `break_a_move`; `recount_a_busy_group`; `count_an_ending_group` | `recount`; `recount-of-a-busy-group`; `count-of-an-ending-group` |
| `die_after_a_repair`; `die_in_the_free_of_a_damaged_parcel`, `die_at_each_verb_of_such_a_free` | `death-beside-a-damaged-parcel`; `death-in-a-damaged-parcel`, `death-at-the-mark` |
| `die_after_a_slow_search`; `search_from_afar`; `wrap_a_stamp` | `death-after-a-slow-search`; `far-searcher`, `far-searchers-in-a-crowd`; `stamp-comes-round` |
| `read_from_a_replaced_server`, `run_just_removed`; `ask_for_an_unknown_server` | `just-removed`; `unknown-server` |
| `return_beside_a_slow_server`, `return_beside_a_silent_server` | `return-in-a-pause` |
| `join_and_close_often`, `fill_the_table_with_tombstones`, `create_in_an_outage_after_many_expiries`; `close_after_losses` | `turnover`; `turnover-in-outages` |
| `renew_many`, `run_crawling`; `renew_many_through` | `far-member-of-many`; `far-member-of-many-in-outages` |
| `run_paused` | `member-of-many-in-a-train`, `member-of-many-in-short-runs` |
| `join_many_in_an_outage`, `inherit_many_entries`; `renew_on_a_narrow_link` | `inherited-groups`; `joins-on-a-narrow-link` |
| `run_expiring`; `end_beside_idle_groups`; `end_many_parcels_from_afar` | `narrow-wardens`, `narrow-bystander`; `expiry-among-idle-groups`; `many-parcels-from-afar` |
| `close_from_afar`, `slow_down_an_ender`; `crowd` | `close-from-afar`; `crowd` |

The scenes of other suites stay, with these changes.

| Scene | Change |
|---|---|
| The storms' log of parcels | It tells groups apart by their ids, and excuses an end only if no member could reach *any* server. A late end is excused while there is no leader, or most servers are silent. After a member's death it is also excused while half are silent, or one has no watcher. After a cold start, a group may be called partly lost on a server that was blank before it began. Half of the storms also kill and depose leaders. |
| `handovers`, `parcels` | Faults strike the leader's steps for groups, in place of the old steps. |
| `foundings::found_a_smaller_pool` | The group has a parcel on the hidden server, and the wardens come back with or without their disks. A list may succeed if it has that parcel or reports a loss. |
| `foundings::ask_a_node_that_has_not_caught_up` | A join may succeed, but must give neither the closed group nor its parcel. |
| `foundings::rejoin_beside_a_stray`, `watchers` | They ask the wardens' state whether the group lives. |
| `congestion::require_lists_in_turn` | Lists must still end one after another, but in any order, since each asks the leader first. |
| The lists of `narrow` and `congestion` | Their group gets a share first. Without one a list reads no table, so these scenes had stopped loading the link. The planted bug `searcher-starves-calls` still survives them. |
| The node's check of verbs | Labels are written, and no atomic may touch them. |

## On real processes

[`jobs.rs`](../testing/lab/src/parcels/jobs.rs) runs six clients on four names, three servers and three wardens. Wardens are killed, paused, cut off from their callers, wiped and given old disks, and at last all get old disks at once.
Meanwhile clients and servers are killed and paused, and servers wiped. [The judge](../testing/check/src/jobs.rs) sees only the calls' times and answers.

The test's own seed makes 21 faults of 13 kinds, beside 10,000 seals, 5,500 lists and 85 closes, and breaks no promise. For a longer history:

    SEED=2 FAULTS_S=120 cargo test --workspace --test faults jobs_come -- --nocapture

## What is still open

If a member dies while one of its servers is silent, and the leader changes before it has seen the member lose a seat, the next leader cannot tell an old loss from a new one.
The member counts as present until that server answers or is removed. Replicating each member's homes would settle that.

The plays use a stand-in for Raft. Only the history on real processes has groups on the real one.

[Decision 551](551-each-share-has-its-own-keep-time.md) has since settled the change of leader, and the silent half.
