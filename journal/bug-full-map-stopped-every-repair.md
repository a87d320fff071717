# A nearly full map stopped every repair

**Who found it.** Independent tests of large pools and of pairs.

**How it showed.** In a pool of 333 servers with long names, a dead server's pair never got its second copy, and a second loss took it. The leader logged that the map was full. A pool of 1,024 servers had room to move the parcels of 27.

**The cause.** Each server whose parts have moved needs a forwarding of up to 104 bytes in the map. `format`, `server add` and `limit` kept no room for those.

**The fix** is of level 14, and has three parts.

- A map whose plain bytes do not fit is *packed*. Each address and rack is stored as its difference from the one before, and a forwarding with two copies of its index takes about 42 bytes. Smaller maps keep their bytes.
- An index has two copies, and not three, if three for every server would not fit.
- No command may take the room that a packed forwarding for every server needs. The documented size is exempt, so 1,024 servers with 42 bytes each are always accepted.

A server may have missed the rise of the level. Whoever stores a packed copy there first raises its required level, since an older release would take that copy for damaged and replace it.

| Option | Verdict, from counting bytes |
|---|---|
| Keep 104 bytes for each server | The largest pool would have 511 servers. |
| Count the plain bytes exactly | About 310 of 1,024 servers could move. |
| Store the forwardings in a parcel | Every lookup, cold start and check of a premise would need a second server. |
| Let forwardings share one index | It ends the limit for any names, but needs a new index, new bookings and a new map. We had no time for that. |

**The cost.** Pools of over about 800 servers keep each index in two racks. A pool with longer and unlike names holds up to a tenth fewer servers than before. Maps that fit as before cost nothing more to read or store.

**What is left.** A pool at level 13 keeps the fault until it is raised. And 1,024 servers can all move only if, on average, a server's address and rack differ from those before in at most about 14 bytes. Numbered names and IP addresses do. With 42 random bytes each, about 480 servers can move. A pool that was already full of such names gains as little.

**Tests.** Two tests in `crates/control/src/state/tests.rs` give every server of the largest pools a forwarding, and catch three planted bugs. The case `full_map_stops_every_repair` is now a guard. No test has an older release meet a packed copy.

**What an independent test found.** A pool of 320 servers with long, unlike names could not add a removed server again after its upgrade, since the reservation counts as growth. This is open, with the case `upgraded_pool_cannot_take_a_server_back`. We kept the fix, since the old bug lost pairs.
