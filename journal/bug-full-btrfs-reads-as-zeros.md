# On a full btrfs, written pages read as zeros

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** A node restarted on a btrfs, and another program filled that file system. A holder then read zeros with no error, and the node later died of SIGBUS.

**Cause.** Before it first touches a page, a node asks the kernel to make that page writable. It took a refusal to mean that the page had never been written. That is true on a tmpfs. A file system that copies on write also refuses a written page, and needs new space again after each write-back, when the node no longer asks.

**Fix.** A page reads as zeros only if the file system reports a hole there. Any other page is read from the mapping, which gives its bytes or fails. The node also refuses a region on btrfs, ZFS, bcachefs or NILFS, because it cannot write safely there.

**Tests.** `a_written_page_that_cannot_be_populated_does_not_read_as_zeros`, `a_hole_is_what_was_never_written` and `only_file_systems_that_copy_on_write_are_refused`, in `keelring-node`. They need no mount.

**Cost.** Those file systems cannot hold a region, not even for the tests, so set `TMPDIR` if `/tmp` is on one. A node cannot see an overlay on top of one, or a region that shares blocks with a copy. It can still crash there when the disk is full, but gives no wrong bytes.
