# A server held far fewer groups than the manual said

**Found by** an independent test of parcels. A server of 1 GiB gave `TooManyGroups` at 3,332 groups, where the manual and `status` promised 11,626. A repair stopped there too.

**Cause.** The places for shares were counted from the table before it grows.

**Fix.** `format` and `server add` count the grown table. The places lie before the pages, so a flag in the header and in the wardens' log says which count a server has.

**Cost.** 360 bytes for each further place, which is 0.3% of a server of 1 GiB, and never over 6 MB.

**What is left.** An upgraded server keeps the old number until it is formatted. So does one whose `--pages` leave no room, or that a program formats without `Geometry::has_grown_groups`.
A repair can still find no place. [That has its own entry](731-places-for-repairs.md).

**Test.** `a_server_holds_a_group_for_every_four_slots_that_status_shows`. All tests on real clusters have the new layout, and the simulator has only the old.
