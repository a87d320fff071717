# A restored server answered from its old state

**How it showed.** A region and its `.witness` file were restored in place from a snapshot. The server then gave a paused holder's pages to a newcomer, gave contents that had been overwritten, and listed parcels that had been freed.

**Cause.** Both counts of changes were in files, and so went back together. Only a returning holder could notice. File metadata does not help. A restore in place keeps the inode and the time of creation, while the node's own stores move the time of change.

**Fix.** The kernel keeps the count too, in a System V segment, which outlives the process, ends with the boot, and is in no file system. A region that is behind comes up blank. A running node exits when it finds its region behind. Over TCP it looks before each request, and on RDMA every 25 ms.
A node that finds no segment cannot tell its region's age. It refuses to start and keeps the data, until an operator deletes the region or gives `--assume-current`.

A machine has 4,096 segments, and a killed node cannot remove its own. So each segment records its file's path and mount. A starting node removes the idle segments whose files it sees to be gone, after a minute or beyond the latest 256. The segment of a file system that was unmounted stays until the reboot.

**Tests.** `a_snapshot_of_both_files_that_is_restored_in_place_comes_up_blank`, the three tests in `crates/cli/tests/commands/restored.rs`, and the unit test in `crates/node/src/region/kernel_count.rs`. The simulator has no node, and cannot see this.

**Cost.** A node must restart as the same user and in the same IPC namespace. Over TCP each request has three more loads, and each change one more atomic. That was not measured.

## What is still open

A machine that is restored with its RAM takes the segment back too. On RDMA, a copy from after the node's last count passes for current. In both cases only a returning holder notices.

Nothing on the machine can tell the first case from a pause, so the evidence has to be elsewhere. One attempt copied each seat's sequence number to another server before a commit was confirmed, and had each new session compare those marks with the numbers.
That stopped a double hold and an old list. But it waited inside the commit and after each resume, and 16 simulated seeds failed against 2 without it, mostly with late returns. It was not kept.
A next attempt should hold back only the confirmation. Old contents need more: each list of WRITEs would end with its channel's serial number, which a resuming holder checks.
