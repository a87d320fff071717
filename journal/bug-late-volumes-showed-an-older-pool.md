# Late volumes showed an older pool

**Found by** an independent test of [the fix for an older region under a late volume](bug-older-region-under-a-late-volume.md).

**How it showed.** A pool was formatted before its volumes were mounted, and founded again on them. Later every node started without its volume, and a new client got pages of the hidden pool.

**Cause.** That client sees just what it would see if the second founding had never been. Only the node's kernel has seen both regions.

**Fix.** Each kernel count names its server, by a digest of the path, the key, the address and the number. When a blank region gets its first word, which only a format writes, the node marks that server's other counts as superseded. It refuses such a region without `--assume-current`, and erases nothing. After a reboot, the hidden region is wiped as before.

Marking at each start lost, since a blank stand-in would shut the real region out. The path alone lost, since containers that share an IPC namespace may all have one path.

**What is left.** The mark is missed in another IPC namespace, under `kernel.shm_rmid_forced=1`, if the key, address or number changed between the two formats, and by a node that knows neither its number nor its address. Such a node [still needs another server or a leader](721-restarted-nodes-vouch-for-nobody.md) before it lends.

**Cost.** One relaxed load for each list of verbs that changes the region, which we did not time, and one `lseek` while the region is blank. If a stand-in was formatted by mistake, the real region needs `--assume-current` once.

**Test.** `a_node_refuses_the_older_region_that_its_volume_has_hidden`, with a planted bug. Two earlier tests now serve the hidden region by order, so that they still check the holders and the wardens.
