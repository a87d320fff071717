# A group did not end while every seat was held

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** Running clients held every seat of a server, and a group was closed or expired. Its pages stayed away, and the close waited, until a client left.

**The cause.** Whoever ends a group moves its pages through a seat of its own. Without a free seat, it tried again for ever.

**The fix.** A client that watches an ending group looks at the seats one scan later. If none is free or in quarantine, it frees the group's parts through its own seat, as any free does. It follows the ender's two rules: it reads the group's word after the table, and it leaves expired parcels until the flag for their tombstone is set. The ender sees the parts go, and finishes. Keeping a seat back would have cost every pool one client.

**The test** is `end_without_a_seat` in `suites/groups/delays.rs`, for a close and an expiry, with and without a warden.

**Later,** [the wardens got a seat of their own for this](730-the-wardens-jobs-share-one-seat.md), and clients stopped lending theirs.

**The cost.** A client that sees an ending group reads that group's word once more. If the ending lasts over 450 ms, it also reads the lease words once in each second or so.

Orphans [no longer wait for a free seat](bug-searchers-waited.md) either.
