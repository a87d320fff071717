# A longer keep time was lost

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** A join with a keep time of 600 s succeeded, and the parcel was gone after 15 s.

**The cause.** One entry was enough for a join, and a watcher ended an entry without asking the others.

**The fix.** A longer keep time needs every entry. A watcher whose server may have been away looks at the other entries before it ends one.

**The test.** The simulator's suite `groups` runs `lengthen_in_an_outage` and `miss_a_rejoin`.

[A group's identity](bug-group-identity.md) explains the design, and what it costs.
