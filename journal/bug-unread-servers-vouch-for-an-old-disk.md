# Unread servers vouched for a warden's old disk

**Found by** an independent review of the design. It showed the first way on real processes, and found the second by reading.

**How it showed.** A server was drained. All nodes then restarted so that they waited for the wardens' word, and the warden started on a disk from before the drain. It overwrote every server's map with its own, and freed every moved parcel as garbage.
In the second way, one server of three has missed a change, one is blank, and the one that has the change is silent.

**Cause.** A cold start lifts the wardens' map above any that a silent server could have, so it first needs half of the servers. It counted those that answered, whether or not it had read their maps.

**Fix.** The leader confirms stops before it adopts the pool, and then reads those maps. A node that it cannot confirm counts as silent. While any server is silent, half of the servers must have shown an intact map. Blank, corrupt and foreign regions do not count.

**What lost.** Neither of these was built.

- Waiting also when *every* server that answers is blank. That is a plain power cut from which one server returns late, and the pool would stay blank until an operator came.
- Going on, and taking a returning server's shelves over. A free that was confirmed meanwhile would be undone.

**What is left.** Old disks still beat a silent server's map if all other servers are blank, or if half of the servers never got the change. Both need a mark of each decision on half of the servers, and a leader that formats without deciding anything else. [Those have since replaced these rules](bug-old-disks-forgot-confirmed-decisions.md).

**Cost.** With one server current, one blank and one silent, a cold start now waits even on current disks. It goes on when the silent server answers, even blank, or has `""` in the warden's pool file. It also waits while most nodes' stops cannot be confirmed.

**Tests.** `a_warden_on_an_old_disk_reads_the_maps_of_nodes_that_wait_for_it`, and the scene `foundings/blank-witness`, whose odd seeds demand that a power cut still needs no operator. The planted bugs are `adoption-confirms-no-stop` and `blank-server-vouches-for-a-disk`.

## A third way

An independent test of the wardens lost every moved parcel while all nodes ran. The drained server was blank, and the old disk could not confirm the other's stop. No map was read, so the exception for a power cut applied.

It now applies only if no region is unconfirmed. A blank region is always confirmed, so a plain power cut still needs no operator. The cost: blank servers beside an unconfirmed one stay blank until an operator has dealt with that one. Waiting for *every* unconfirmed region was not built, since one restored machine would then stop the decisions of an otherwise whole pool. The test is `a_blank_server_lets_no_old_disk_past_a_region_that_it_cannot_confirm`, and the planted bug `unconfirmed-region-passes-for-blank`.
