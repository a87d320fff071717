# An upgrade of format 11 gave jobs no time to return

**Found by** an independent test of the upgrade.

**How it showed.** A group with a keep time of 10 s was empty, with no error, 25 s after the wardens' start. The guide promises 30 s before keep times begin.

**Cause.** Wardens gave that grace only when they had to take groups from the servers. Those of format 11 keep their log, and so gave the 3 s of any cold start.

**Fix.** The conversion of the log sets the long grace. A dead job's pages come back 27 s later, once.

**Test.** `keep_times_stand_still_for_30_s_after_an_upgrade_of_the_log`.
