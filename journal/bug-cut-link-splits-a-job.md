# One cut link split a job

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** A member was cut off from a server that had none of its parcels. The next joiner got an empty list, and the parcel on the healthy server went.

**The cause.** An expired entry was taken for a close.

**The fix.** A close is written into the entry, and a missing entry is only a loss.

**The test.** The simulator's suite `groups` runs `cut_one_link`.

[A group's identity](bug-group-identity.md) explains the design, and what it costs.
