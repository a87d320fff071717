# A moved parcel passed for gone under a map that had gone back

A review of the [rebuild of indexes](bug-moved-parcels-went-with-their-index.md) found it. Under a map from before a move, a reader missed the parcel at its first place, and said `Gone`. That lasted until the rebuild, which waits for every server. It was shown only in the simulator.

**The cause.** Half of the servers store a switch, but the guest's own server did not have to be among them. So the switch could be lost with those servers and the wardens' disks, while the guest lasted. And a leader that found such a guest told nobody.

**The fix.** A server gets the map before its guests are marked, and so before their sources are freed. A cold start that has too few marks reads every server, and finds that map.
If a leader still finds a marked guest that its index lacks, it holds that shelf until the rebuilt index is stored. A reader that misses a part there gets `Busy`.

**The cost.** A round looks once more at each host's map. Frees on a held shelf wait for the rebuild.

**What is left.** If a map goes back in some other way, readers say `Gone` until the leader has surveyed the guest's server.

**Test.** The simulator's `moves/rebuild-waits` catches the planted bug `outdated-index-denies`. No test covers the order of the map and the marks.
