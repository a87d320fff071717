# A crowd read the whole ring as it ran dry

**How it showed.** Two tests of the model limit the bytes that a crowd reads at a dry ring, 10 ms away. Seed 1 broke those limits, and [the tests were changed](214-a-shortage-that-flickers.md) to judge the median of five seeds.

**The cause.** The first sweep of a ring reads a whole lap of slots, and then publishes where the others may start. That takes several round trips, and every client that began a sweep meanwhile read the whole lap too.
With seed 1, the fleet moved 68 MB in that second, against about 10 MB in the others.

**The fix.** Before a sweep of more than 8,192 slots, a client raises a count on the server by a READ and a CAS. At most one client wins in a round trip. A loser backs off, and after 112 ms it sweeps in any case.

**The test.** Those two tests judge seed 1 again, against their old limits of 19.5 and 21 MB a second. Seed 1 gave 29.7 before the fix and 16.7 with it, and seeds 2 to 8 gave 13.5 to 15.2.

**The cost.** A long sweep has two more round trips, and a loser may find a skipped batch one back-off later. The count lies in a word that was unused, and any value is safe, so the format is unchanged.
