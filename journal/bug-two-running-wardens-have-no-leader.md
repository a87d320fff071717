# Two running wardens of three had no leader

**Found by** an independent review of the design, and by a comparison of the code with openraft's documents.

**How it showed.** One warden was paused for 70 s, and the leader died as it woke. No job could join. In a second way, a voter's disk hung. `doctor` counted it as up, the standby never replaced it, and the next failure stopped all decisions.

**Cause.** After 60 s the leader dropped a silent voter, and a healthy one with it, to keep the number odd. Every decision was then on its own disk alone. And a warden counted as up if it answered, which needs no disk.

**Fix.** Only `warden remove` lowers the number of voters. A warden whose sync has lasted for 5 s sends no message of Raft and answers no other warden, as if it were cut off, and says why in its report. A disk that has been idle for 5 s gets an empty write, or an idle pool would notice the hang too late.

**What lost.** Ending the run at a slow sync would turn a stall of shared storage into a cold start. Keeping two voters would not let the returning warden make up for the leader. Neither was built.

**Cost.** A cold start needs every voter. So it now waits for a warden that has been away for over 60 s too, until that returns or an operator removes it. A cold start by a majority first needs servers that can prove a log current. An idle warden syncs every 5 s.

**Tests.** `a_voter_that_was_away_for_long_makes_up_for_the_leader` and `a_standby_replaces_a_voter_whose_disk_hangs`, with three planted bugs. `the_leader_replaces_a_voter_that_is_gone_and_at_last_drops_one` demanded the faulty rule. Its successor demands three voters after 90 s, and one after the order.

## Two faults of that fix

An independent test of the wardens found both on real processes.

**Three wardens that moved to new machines, one at a time, ended as five voters**, two of them dead. One restart then left no leader. A voter that had been dead for under 10 s counted towards raising the number, which nothing lowers any more. Now only members that are up raise it. The test is `three_wardens_that_move_one_at_a_time_stay_three_voters`, and the planted bug `dead-voter-raises-the-voters`.

**A voter whose every sync took 13 s was never replaced.** It was up for 5 s and silent for 8 s in turn. A disk now counts as hung until a sync is prompt that began over 1 s after the overdue one ended. An earlier one could slip in between two stalls. That costs a good second more of silence after each hang, and wardens whose syncs all take over 5 s never talk to each other. The test is `a_voter_whose_disk_stalls_again_and_again_loses_its_vote`, and the planted bug `overdue-sync-is-forgotten`.
