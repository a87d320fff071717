# A parcel with a lost leaf gave `Busy` without a leader

**Status:** open. The attempt below was undone, and [its code](marks-and-holes.patch) is kept here.

**Who found it.** An independent test of [the fix that made `Gone` final](bug-gone-parcel-came-back.md).

**How it showed.** A server came back blank, and two of three wardens were down. A parcel with a leaf on that server gave `Busy`, where 80dc559a gave `Gone`.

**The cause.** A leaf is also missing while its group ends, so the reader asked the leader whether the group lives.

**The attempt.** The reader first reads the word of the leaf's place. An end leaves a group's id there for good. So if the place was never used under the present format, or the group's share is still live, the leaf was lost. Only otherwise is the leader asked.

We did not fall back to `Gone` when no leader answers. That would bring back the parcel that is gone and then readable. Nor do we trust a low count of the place's lives, which wraps.

**The cost.** One more round trip to the leaves' servers for each call that meets such a parcel, usually in place of a request to the leader.

**What it left.** The leader is still needed if the leaf's server was removed, or if another group has taken that place since the format. An exact fix needs the format in each link.

**Why it was undone.** An independent test drained the leaves' server, removed it, added it again, and closed the group. The index had dropped the moved leaves, so a reader sought them where they were first sealed. It found an unused place there, and said `Gone`. A client that had the parcel open then read a range of it, for 10 of 11 parcels. A `Gone` that is not final is worse than a `Busy`. The case `gone_parcel_is_read_after_a_drain` guards against that.
