# A renewal hid the pages of a take

**How it showed.** An independent tester of the ring and the leases got `Empty` while up to 200 free pages lay in the reserve of a client that was 100 ms or more away. No fault was needed.

**Cause.** A take's commit says in the lease word that its client has spare pages. A distant client renews straight after that commit, and the renewal wrote what the plan had said before the take. So sweeps proved the pool empty until the next renewal.

**Fix.** A commit that brings pages also changes what later renewals say, until the next plan. That covers the pages of a freed parcel too.

**Test.** `pages_in_a_distant_reserve` in the suite `turns`, with the planted bug `renewal-hides-a-take`.

**Cost.** None.
