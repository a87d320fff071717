# A replaced server made parcels seem gone

**How it showed.** While a drained server was replaced, a live parcel or a complete list was `Gone`.

**The cause.** A reader trusted the old node's empty table, although a new server had its number. It also judged the reference by the old node's layout, without a READ. A list took an entry that went with its server, after the survey, for a loss.

**The fix.** An empty table counts only if its node is still draining afterwards. A reader always makes a READ, which waits for the new server, and then checks the layout again. A list whose entry goes begins again. A node that was removed by force does not know that, so it must be stopped, as [the promises](../docs/promises.md#what-can-lose-data) say.

**The test.** The simulator's suite `groups` runs `read_from_a_replaced_server`, and a unit test in `manifest.rs` has the old layout. `list_during_a_replacement` lists all through a replacement, but it also passes when a list does not begin again. So that part of the fix has no test that fails without it.

[A group's identity](bug-group-identity.md) explains the design, and what it costs.
