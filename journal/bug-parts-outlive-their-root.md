# Parts outlived the server of their root

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** A parcel lay on two servers, and the root's server lost its memory. A free then succeeded, but the pages on the other server stayed until the group ended.

**The cause.** Only the root leads to the other parts. The search for orphans ignored a root that was missing under another format, since it could not tell a later format from an out-of-date address.

**The fix.** A part now also records the revision of its root's format. Once the settings on the part's own server name a later format for the root's server, the part is an orphan, whether or not anybody has freed the parcel. Clients refuse a replaced format by the same test, and a format is recorded only after it is published. So no readable parcel is touched. A sealer that has no session with the root's server records a revision that nothing replaces.

**The test** is `lose_a_root` in `suites/groups/delays.rs`. It also demands that a parcel of the new format stays.

**The cost.** A part's origin has 25 bytes in place of 17, in room that was unused. After each format, the search reads the head of every part again.

## Parts below lost links

**How it showed.** In a parcel of over 132 parts, the lost server may have held a part of links, but not the root. A free then succeeded, and the parts below those links stayed for as long as their sealer or a searcher that knew them ran.

**The fix** is in `parcels/strays.rs`. These parts stay until the parcel is freed, because a reader that has opened the parcel can still use them. A freer that misses a part of links then reads the heads of all parts on every server. It frees those that have the parcel's nonce, and only then the root. A searcher that finishes the free of so large a parcel does the same.

**The test** is `lose_links` in `suites/groups/leftovers.rs`, with a freer that lives and one that dies.

**The cost.** Such a free reads 53 bytes of each part in the pool, and fails with `Busy(Unreachable)` while any server is silent. So does a second free of a large parcel that overlaps the end of the first. Other frees pay nothing.
