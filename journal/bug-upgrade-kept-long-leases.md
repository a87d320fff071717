# An upgrade kept a killed client's pages

**Found by** an independent test of the operator's tools. A client of format 11 with a lease of an hour kept its pages for that hour after the upgrade.

**Cause.** The conversion left the seats as they were, with their chosen leases.

**Fix.** It sets each seat's lease back to the pool's, since no old client can renew.

**Test.** `an_upgrade_frees_the_pages_of_a_killed_client_with_a_long_lease`, with the planted bug `upgrade-keeps-long-leases`.
