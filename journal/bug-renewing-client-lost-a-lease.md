# A client lost one lease while it renewed the others

**Who found it.** [A second reading of pleas](800-a-second-reading-of-pleas.md).

**How it showed.** A client was cut off from the wardens and from one of three servers. The wardens saw it renew on the other two, and took its pages on the first.

**Cause.** A plea could travel only on a connection to a warden. A renewal elsewhere does not say which seats the client still wants, and an abandoned seat must not be kept.

**Fix.** Each seat's spare word is now a *note*. Once a renewal has been late for a tick, the client changes the notes of three other seats at every tick, taking its seats in turn. A note has a count, and a Bloom filter of the late seats. A warden reads a client's notes only while one of its seats has gone unrenewed for 2 s, and counts each change as a plea. It dates that plea to its previous reading.

So a dead client's last note keeps nothing, and a server that the wardens cannot read delays no fence. A note does not cancel a FIN, since a warden may read it just after its writer was killed. A false match of the filter keeps an abandoned seat only while its client pleads for another.

We did not make notes depend on whether the wardens are reached. A client needs 3 s to learn that they are not, and behind a relay it may never learn that.

**A wrong guess.** Notes first waited for the region's `level_in_use`. A new region has that only several seconds after its format, and the simulator's regions may never have it. Level 13 never touches the word, so the map's level is enough.

**A test that was wrong.** The notes shifted the simulator's draws, and seed 7 of `groups/outgrown` failed. Two changes of leader had delayed its list until the server's outage of 4 s was over, so the list rightly succeeded. The old code failed in that way on 2 of 300 seeds. The outage now lasts for 12 s, with the same demands.

Notes also hid four planted bugs of the wardens' poll, whose scenes cut a client off from one server only. That client now leaves no notes, so those scenes test what they did before.

**Cost.** Nothing while all renewals are timely. Otherwise a client posts up to three CASes every 0.45 s, also during a server's outage.

**Tests.** The guard `renewing_client_loses_its_pages_on_one_server`, and the scenes `pleas/through-other-seats` and `pleas/death-after-notes`. The planted bugs are `no-plea-in-seats` and `one-note-keeps-every-seat`.
