# A parcel with a lost leaf gave `Busy` without a leader

**Who found it.** An independent test of [the fix that made `Gone` final](bug-gone-parcel-came-back.md).

**How it showed.** A server came back blank, and two of three wardens were down. A parcel with a leaf on that server gave `Busy`, where 80dc559a gave `Gone`.

**The cause.** A leaf is also missing while its group ends, so the reader asked the leader whether the group lives.

**The fix.** The reader first reads the word of the leaf's place. An end leaves a group's id there for good. So if the place was never used under the present format, or the group's share is still live, the leaf was lost. Only otherwise is the leader asked.

We did not fall back to `Gone` when no leader answers. That would bring back the parcel that is gone and then readable. Nor do we trust a low count of the place's lives, which wraps.

**The cost.** One more round trip to the leaves' servers for each call that meets such a parcel, usually in place of a request to the leader.

**What is left.** The leader is still needed if the leaf's server was removed, or if another group has taken that place since the format. An exact fix needs the format in each link.

**Tests.** `gone/lost-leaf-without-a-leader` catches `loss-needs-a-leader`. The case `lost_parcel_is_busy_without_a_leader` is now a guard.
