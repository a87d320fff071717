# Checks and refusals hid that the wardens wait

**Found by** independent tests of the operator's tools, and by a test that began to fail.

**How it showed.** `doctor` exited with 0 while no warden led. `health --warden` passed while restarted wardens waited for a dead server. In a pool that was founded anew on other paths, a change said only that the wardens cannot decide.

**Cause.** The first was a warning, and the second never asked. The third began when a region of another founding stopped counting as a stored mark, which is right. The change then timed out before it met the servers whose faults had named the remedy.

**Fix.** Any command that the wardens leave undecided asks the leader what it waits for, and logs that with the way out. `health --warden` fails with the same text. `doctor` fails on it, and when the listed wardens have no leader. A pool that lists no warden still gets only a warning, since it lends without one.

**Cost.** `doctor` allows 4 s for an election before it fails. A command without a leader fails 2 s later.

**Tests.** `a_forced_format_gives_the_wardens_a_pool_that_was_founded_on_other_paths` is strict again. See also `doctor_fails_while_no_warden_leads` and `a_server_whose_removal_was_forgotten_proves_nothing_and_the_checks_say_so`.
