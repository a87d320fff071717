# The second of two killed formats lent at once

**Who found it.** It was suspected in a review of [the fix for one killed format](bug-half-a-command-was-enough-to-vouch.md), and a script in the simulator confirmed it.

**How it showed.** A server was formatted on a new region, and the command was killed before it had told the others. So was its repetition. A client used the new region. The node then started on the earlier region, and the others vouched for that.

**The cause.** A format held its server back until the others knew, but only if the server could not be used before. The first format had made it usable.

**The fix.** A format now holds its server back unless that server was lending and had caught up. Only then have the others certainly heard of its region.

**The test.** `use_an_untold_format` with two formats, in [`halfway.rs`](../testing/sim/src/suites/histories/halfway.rs), with the planted bug `second-format-lends-untold`.

**The cost.** Such a format opens one more session.
