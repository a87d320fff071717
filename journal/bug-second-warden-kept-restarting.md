# A machine's second warden restarted itself each second

**Found by** an independent test of [the fix for default directories](bug-stopped-warden-left-its-log-behind.md), which had caused it. From 150 ms away, a warden with an empty disk never caught up.

**Cause.** It restarted to take a lower directory that was free. But it had chosen its own by its address, and so chose that again.

**Fix.** Only a directory that it has tried, and found in use, makes it restart.

**Cost.** None.

**Test.** `a_waiting_warden_restarts_for_no_directory_that_it_would_not_take`.
