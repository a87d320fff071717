# A warden was healthy before it had the log or its vote

**Found by** an independent test of the operator's tools, and by a comparison of the code with openraft's documents.

**How it showed.** Three wardens were replaced in turn on empty disks, each after the last had passed `health --warden`. With 24,000 groups, thousands vanished. With a short log, stopping the next warden at once left two running wardens without a leader.

**Cause.** Any heartbeat made a warden report that it follows. But each run is a new member of Raft. It has no log at first, and the vote stays with the dead run until a change of the voters is committed.

**Fix.** A warden reports that it follows only once its disk has caught up, and no earlier run of it is a committed voter in its place.
A newcomer with a new address has no earlier run, and only the leader knows whether it is needed. So `health` also asks the leader, and fails a standby while a voter is down or a seat is empty. The leader's report, which `doctor` shows too, now has the committed voters, and no longer the proposed ones.

**Cost.** A warden is ready later. A standby fails the check for the 10 s in which it is about to replace a voter. The check of a follower must reach the leader too.

**Tests.** `wardens_lose_their_disks_in_turn_each_once_the_last_follows` and `a_warden_may_stop_once_a_newcomer_has_its_place` act in the very millisecond in which the check passes. They catch the planted bugs `heartbeat-makes-a-warden-ready`, `ready-before-it-votes` and `standby-is-ready-beside-a-vacancy`.
