# An overlay hid a file system that copies on write

**Found by.** A review of the manual's limits.

**Symptom.** A node accepted a region on an overlay over btrfs or ZFS, where a full disk crashes it.

**Cause.** An overlay reports its own type.

**Fix.** It passes on its upper layer's other figures. A node refuses an overlay that counts no inodes, as btrfs does, or whose blocks exceed 64 KiB, as ZFS's do by default.

**A way not taken.** Refusing every overlay would stop `keelring up` in a container with a small `/dev/shm`.

**What is left.** ZFS with smaller records, bcachefs and NILFS still pass under an overlay.

**Test.** `only_file_systems_that_copy_on_write_are_refused` checks the rule on those figures. No real overlay over either was tried.
