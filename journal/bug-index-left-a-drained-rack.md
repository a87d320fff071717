# A drain made pairs depend on one rack

An independent check of clients' histories found it. One rack of two was drained, so its pairs stayed. When the other rack fell silent, no pair could be read, although each had a copy on a running server.

**Cause.** Only servers that lend could get an index, so all its copies went to the other rack. A reader needs the index for every part of its shelf.

**Fix.** While the lending servers share one rack, a draining server of another rack keeps a copy of the index for as long as it has pairs (`admin/leader/mover/sight.rs`). It never has the only copy, since it may be removed at any time.

**An option that lost.** The drain could have waited for a second rack. Then no single copy would leave one server of two while any pair lived.

**Cost.** A draining server gives up a few pages for indexes, and has them for some seconds after its last pair has gone. One without a free page or seat gets its copy only when it has both.

**Test.** The scene `moves/pairs-in-a-drained-rack`, which fails with the planted bug `index-leaves-the-pairs-behind`.
