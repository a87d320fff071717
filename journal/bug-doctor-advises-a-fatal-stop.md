# `doctor` advised a stop that lost the region

**Found by** an independent test of the operator's tools.

**How it showed.** A running node's directory was removed, or its file replaced. `doctor` said that SIGTERM would write the file back. It did not, and the data was lost.

**Cause.** The node reported only that its file was deleted, and not that it had failed to hold the file's place.

**Fix.** The report has one more byte, within wire 11. `doctor` and the node's log then say to keep the node running, and to clear the place first.

**What is left.** An operator who stops such a node all the same loses its data.

**Test.** `doctor_advises_no_stop_that_would_lose_the_region`.
