# After a recover, repairs stopped and lists left out living pairs

**Found by** two independent tests of the operator's tools.

**Symptoms.** A machine with a server and the only warden died, and the operator ran `recover --lost`.

1. Room came 100 s later. All 60 pairs kept one copy for good, and the next loss took them.
2. While the pairs lacked a copy, another node restarted. A list of the survivors gave about 20 of 40 parcels, with no error.

**Cause.** The rebuilt log had no share on the lost server, so no group counted as exposed. The mover surveyed pairs only for 90 s after its start or the last exposure, even if it had itself counted missing copies. And a list passed over a silent server, since the log knew of no last copy there.

**Fix.**

- The timer is deleted. The mover always surveys the pairs: every 0.8 s while [its count](bug-status-hid-pairs-in-one-rack.md) has any, and otherwise ever less often, down to every 30 s. A change of the servers, or a sealer's report, brings the next survey forward.
- Whenever the wardens find that they have forgotten something, each group of pairs counts as having lost a server of an unknown rack. Only a survey that sees all its servers ends that. The record is a number that no server has, so the log has no new field.

**A first attempt was not enough.** It set that doubt only when shares were taken in. A server that died during the rebuild, before its shares were read, was then removed after a survey had already ended the doubt. We found that by reading, and a scene confirmed it. The loss of an unsurveyed server now sets the doubt too.

**Cost.** A calm pool's leader reads the tables and the heads of all pairs every 30 s, where it used to stop after 90 s. It rests for 20 times as long as such a survey took, as the scrub does. A survey of pairs now walks only the groups that have pairs. In the simulator, the leader of 50 calm pairs posted 23,124 verbs in 300 s, where it had posted 22,044. We did not time a large pool.

**Tests.** `repairs/long-after-a-rebuild` fails on 80dc559a. `repairs/list-after-a-rebuild` and `repairs/list-after-a-loss-in-a-rebuild` each catch a planted bug.
Every play now also ends with one rule: once all is calm, each pair has two copies in two racks within 60 s, or else no server has room and the leader's count is not zero.
