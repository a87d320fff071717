# A node wiped the only copy of a region

**Found by.** A review of the manual's limits, and an independent test of the operator's tools.

**Symptom.** A stopped node's region was moved to a larger tmpfs, and the next start wiped it. So did the start after a node had written a deleted region back on a full tmpfs.

**Cause.** The node wiped every file that its identity file did not vouch for. The write-back found no room for a new identity file, since the old one was still mapped.

**Fix.** A node wipes only on proof: the same file on the same machine after a reboot, or the very file behind its own count of changes. It refuses any other file. `--assume-current` serves a copy, unless that is cut short or behind the count beside it. A write-back first frees the old identity file and the ballast. It writes the magic last, so half a region never passes for a copy.

**Cost.** A stale copy must be deleted by hand. So must a region on a disk, if its machine's identity or its path changed in a reboot. The label has one more word, which is zero in older regions.

**Tests.** `a_copy_is_left_alone_and_served_only_by_order`, `a_truncated_region_is_not_served_even_by_order` and `a_deleted_region_is_written_back_on_a_full_file_system`. The planted bug `doubted-region-is-wiped` brings the old rule back.
