# A repair stopped at the most groups

**Found by** an independent test of parcels. Three servers had as many groups as they could hold, each with one small pair. One server died, and its copies were never replaced, although pages and slots were mostly free.

**Cause.** A new copy needs a share in a third rack, and clients had taken every place for one.

**Fix.** The leader [refuses a client's new share](../crates/protocol/src/admin/leader/places.rs) if the loss of some rack would then leave more groups without a place. Its own repairs can take every place.
Keeping a fixed part of the places was rejected. That costs pools without pairs too, and a pool of three needs far more than a pool of thirty.

**Cost.** `TooManyGroups` comes earlier where most groups have pairs in just two racks: at two thirds of the places with three racks. Once a server is half full, each new share there costs the leader a pass over all groups.

**What is left.** Clients can always have half of a server's places, so a small third rack may still lack room. So may a pool that was filled before its upgrade, beside a silent server, or by many requests at once.

**Test.** `pairs_are_repaired_in_a_pool_that_takes_no_more_groups`, with the planted bug `clients-take-every-place`.
