# A node stopped although it could not write its region back

**Who found it.** A review of the documented limits.

**How it showed.** The directory of a running node's region was deleted. SIGTERM then stopped the node, which had the only copy of the server's pages.

**Cause.** The node found out that it had no place for the file only after it had stopped serving, and then merely logged that.

**Fix.** A stop first asks whether the region's place can be held. If not, the node says so, goes on serving, and stops once the place is back. A blank region holds no stop up.

**What is left.** A service manager kills the node when its patience ends. A region on a hugetlbfs [needed another fix](bug-deleted-huge-region-was-lost.md).

**Cost.** Whoever deletes a region's directory on purpose, before stopping its node, must now kill that node.

**Test.** The guard `node_stops_without_its_deleted_region`.
