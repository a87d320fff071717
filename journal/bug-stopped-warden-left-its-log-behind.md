# An orderly stop or a quick restart left a warden's log behind

**Found by** an independent test of the operator's tools.

## Replacing a lone warden

**How it showed.** Under load, an operator started a second warden, awaited its health check, stopped the first and removed it. Every group became `PartlyLost`.

**Cause.** No commit waits for a standby, and SIGTERM ended the voter at once. The servers' marks were then ahead of the standby's log.

**Fix.** A leader that is stopped closes its office, and waits up to 3 s until every warden that is up has its whole log. Making each answer wait for the standby would not have been enough, since marks and shares are written from the leader's own state.

After SIGKILL the standby can still be behind. Confirmed decisions are then really lost, and `PartlyLost` is right.

**Test.** `a_lone_voter_that_is_stopped_leaves_its_standby_every_decision`, with a planted bug.

## Restarting at once

**How it showed.** After `kill $pid; keelring warden &`, the new process took the machine's second directory, which was empty, and waited for its predecessor for good.

**Cause.** `Home::take` tried each lock once. A warden that is stopping looks like one that runs beside us.

**Fix.** A warden waits 2 s for a locked directory. No wait is long enough for every stop. So a warden that has neither a log nor a leader also starts afresh when a directory that it passed over becomes free.

A second test found two more faults. At first a waiting warden with a log of its own moved too. And a machine's second warden took the first directory once its predecessor was retired. A warden with a fixed address now prefers the directory that last had that address. `a_machines_second_warden_keeps_its_directory_when_the_first_has_gone` and `a_waiting_warden_leaves_its_own_log_for_no_other` cover them.

If the stop takes over 2 s and other wardens lead, the new one joins them in its second directory, and replaces its predecessor like any standby.

Under load the second test below failed in 4 of 16 runs. The old warden woke, and made the new one its standby before it had noticed its signal. So a warden that is stopping now enrols nobody. That alone left 16 of 32 runs failing, under more load.
A new warden that has passed over a directory therefore also enrols only with a leader that it has seen for 1 s. All 32 runs then passed. A predecessor that takes longer to notice its signal can still leave a standby waiting.

**Cost.** A machine's second warden enrols 3 s later, unless it has `--dir`.

**Tests.** `a_warden_waits_for_the_directory_of_one_that_is_stopping` and `a_warden_goes_back_to_the_directory_of_one_that_was_slow_to_stop`, each with a planted bug.
