# A test's set-up asked only once whether a new key had spread

**Found by** repeating the commands' tests on busy cores. `a_paused_client_that_has_lost_its_lease_still_shows_its_old_key` failed in one run of the first twelve, before it had paused anybody. `key status` said that one process still needed the old key.

**Cause.** The test ran `key status` once, at once after `key add`, and demanded success. That command gives the processes 1.2 s, and then truthfully says who lags. The node reads its file every 0.5 s, and each other process can prove the new key only after that. We did not trace whether the warden or the client was late.

**Fix.** The set-up waits until `key status` passes. The checks after the pause are unchanged. Four guards had the same step after `key retire`, and now call `await_keys`.

**Cost.** None.

**What stays.** The test of a change of key in `changing.rs` still asks once, after it has copied the clients' file. There the nodes already have that file, and the single question is what it judges.

**Tests.** Run by themselves, the old test and the new one each passed 70 times of 70. So the failure is rare, and its cause is inferred from the one message.
