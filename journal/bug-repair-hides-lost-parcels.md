# A repair hid lost parcels

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** After `audit --repair` had discarded a damaged root, a list lacked that parcel and gave no error.

**The cause.** The repair left no trace.

**The fix.** The repair first notes the loss in the group's record.

**The test.** The simulator's suite `groups` runs `repair_a_root_away`.

[A group's identity](bug-group-identity.md) explains the design, and what it costs.
