# An original undid seals and frees on its copy

**Found by** a review of [the journal](791-an-assumed-region-waits-for-the-leader.md), and shown by an independent test of restores and damage.

**How it showed.** While the wardens were down, a region was moved and served with `--assume-current`. A job that had a lease freed and put parcels there. The operator went back to the original. The freed parcel was back, the new ones were gone, and the list had no error.

**Cause.** Holders resumed on the copy at once, and only the leader can shut the original out.

**Fix.** On such a region, a holder's driver begins no seal and no free until the node has caught up. That needs the leader, and half of the other servers. The holder still keeps, reads and writes its pages. If the original then returns, the holder's sequence number shows that, as after any restore.

Once the leader has confirmed the region, its later restarts hold nothing back.

**Cost.** Between a start with `--assume-current` and the leader's confirmation, puts and frees that need this server wait, and can time out. A client of an older release does not wait. An independent test found that writers still choose this server, so a third of all puts timed out in a pool of three without wardens. That is open, with the case `puts_wait_for_an_assumed_region_beside_free_servers`. We kept the fix, since the old bug lost parcels.

**Tests.** `a_holder_moves_no_parcel_on_an_assumed_region_until_the_leader_has_confirmed_it`, with a planted bug, and the case `original_returns_after_an_assumed_copy`.
