# A large seal failed on a narrow link

**Found by** an independent test of [the checksums](bug-damaged-parcels-were-read.md), which had caused it.

**How it showed.** A seal of 100 MB at 20 Mbit/s timed out, and its pages were returned. It used to take 10 ms.

**Cause.** `seal` reads its pages for their checksums, and did so within its one deadline.

**Fix.** The deadline begins anew after each MiB, so only a server that stops delivering ends the call. Leaving the pages with the caller would have lost nothing, but such a
program could never have sealed them. Sealing without checksums when time is short would have been a silent gap.

**Cost.** `seal` can outlast its deadline, and makes a round trip for each MiB. Puts and writers read nothing back.

**Test.** `a_seal_outlasts_its_deadline_while_a_slow_link_delivers_its_pages`, with the planted bug `sums-use-up-a-seals-deadline`.
