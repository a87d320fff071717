# A scratch directory discarded intact files

**Found by.** Independent tests of the command, and a review of the manual's limits.

**Symptom.** All files were lost at a logout under `nohup`, after an outage of 30 s, or when the pool was full for 10 s. An idle directory that had lost its lease exited with 0.

**Cause.** The command caught SIGHUP although that was ignored. Grabs and transfers had deadlines, and one failed block costs every file. Only a transfer could notice a lost lease.

**Fix.** An ignored SIGHUP stays ignored, in `keelring up` too. Each call is repeated until it succeeds, a block is lost, or the command is stopped. FUSE's timeout of 120 s is gone, since it would end the wait. The command counts each lease's blocks, and watches the leases that have any.

**Cost.** Programs block for as long as the pool is full or silent, or the command is paused. A deletion may wait behind blocked writes, so the room must come from other clients.

**Still open.** The kernel's stack shows such a deletion in `blkdev_issue_discard`. By our reading, its discard waits behind the blocked requests of the loop device and of FUSE. To let it pass, we would have to answer those writes and keep their bytes in local memory, with no bound. That was not tried.

**Tests.** `a_write_waits_for_silent_servers`, `a_write_waits_for_a_full_pool_and_no_file_is_lost`, `under_nohup_a_hang_up_costs_no_file` and `a_lease_that_is_lost_while_nobody_reads_is_reported`.
