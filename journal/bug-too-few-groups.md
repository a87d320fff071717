# A server held far fewer groups than the manual said

**Found by** an independent test of parcels. A server of 1 GiB gave `TooManyGroups` at 3,332 groups, where the manual and `status` promised 11,626. A repair stopped there too.

**Cause.** The places for shares were counted from the table before it grows.

**Fix.** `format` and `server add` count the grown table. The places lie before the pages, so a flag in the header and in the wardens' log says which count a server has.

**Cost.** 360 bytes for each further place, which is 0.3% of a server of 1 GiB, and never over 6 MB.

**What is left.** An upgraded server keeps the old number until it is formatted. So does one whose `--pages` leave no room, or that a program formats without `Geometry::has_grown_groups`.
No place is kept for repairs, so one still stops when every other server is at its limit. `repair_stops_at_the_most_groups` shows that. [A patch](places-for-repairs.patch) keeps such places, and passes that case. We applied it, and took it back. An independent test showed that it refuses plain use: once a small third server had joined two large ones, 223 of 300 new jobs got `TooManyGroups`, against none without it.

**Test.** `a_server_holds_a_group_for_every_four_slots_that_status_shows`. All tests on real clusters have the new layout, and the simulator has only the old.
