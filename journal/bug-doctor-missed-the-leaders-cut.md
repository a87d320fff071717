# `doctor` passed a server that the leader could not reach

**Found by** an independent test of the operator's tools.

**How it showed.** A server got another address, and the warden was not restarted. Half of a new group's puts failed, and told the user to run `doctor`, which passed.

**Cause.** The leader named the servers that it could not use only if they were most.

**Fix.** `doctor` asks the leader for all of them, and fails if it can use one itself. That is a new kind of request, which an earlier leader just refuses.

An independent test then saw `doctor` fail for a healthy server. The task that still dialled the number's earlier machine had erased the new one's record. That task now ends first. This race has no test.

`doctor` still passed if the leader reached another server at the old address. [That now counts as silence](713-the-log-is-believed-when-the-marks-prove-it.md). A warden reads its routes only at its start, so it must be restarted.

**Cost.** One more request for each `doctor`.

**Test.** `doctor_fails_for_a_server_that_only_the_leader_cannot_reach`.
