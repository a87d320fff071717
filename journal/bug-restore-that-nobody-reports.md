# A restore that no hypervisor reports

**Who found it.** An independent review of the documented limits, by reading.

## A restored client

**How it shows.** A client goes back to a snapshot from which its lease word can still be explained. It then reads pages that its later self has written.

**Cause.** The client saw a write serial that it had never drawn, rightly did not blame the server, and went on.

**Fix.** Such a serial fails the read, and ends the lease. It costs a multiplication for each word of a check, and no verb.

**Test.** `a_holder_that_was_restored_fails_its_check_and_blames_no_server`, with the planted bug `restored-holder-reads-on`. No real process was restored.

**What is left.** Only a word whose last list has completed is judged. The restored client's first WRITEs land before any reply can warn it, and replace the serials of their words. To stop those, the node would have to judge each WRITE, which a one-sided verb does not allow.

## A restored node

A holder notices a restore that undoes its renewal or its WRITE, and makes everybody refuse the server. No rule can cover the rest.

Compare two runs. In the first, a server's machine is paused, and later resumed. In the second, a snapshot is taken at that moment, a client frees a parcel there and exits, and the snapshot is restored. In both, a new client then reaches only that server, and reads the parcel.
Nothing reports the restore, so the machine has the same bytes in both runs, and [its clock can be the same too](310-ask-the-hypervisor.md#what-a-guest-can-see). The client gets the same replies. A healthy server must serve while the others and the wardens are silent, so the first read succeeds. So does the second.

The same holds for a block device that goes back to an orderly stop while no warden looks. On RDMA it holds for a copy from between two of the node's counts, since the node's processor sees no WRITE.

## A counter that was built and not taken

The leader raised a word on each server every 450 ms, and made everybody refuse a server whose word had gone back. [The patch](restore-counter.patch) has the code and its test, which passed on real processes.

It ends the wrong answers once the leader looks, but cannot prevent the first. It misses a restore during a change of leader. A block device that is restored after a leader has seen a later run is refused without it. And it lets one word condemn a server: in seed 924 of `foundings` the word became zero, for a reason that we did not trace, and the server was refused for good. Its extra verb also shifted the simulator's timing, and `parcels` 1896 and `groups/rejoin-unseen` 10 then ended a group late. Those two were not traced either.

## The wardens watch the counters that they read anyway

A later review restored a node while its only holder was paused. The warden saw that holder's lease word go back, and five seconds later the node lent the holder's pages to a second client.

Every scan already reads the lanes' heads and tails, which only rise. A restore that frees held pages undoes a take, and so lowers a head. A warden now makes everybody refuse the server if a counter has fallen between two scans of one run of the node, and a second word agrees. That is another such counter. At first a lease word could serve too, which [was unsound](bug-joins-passed-for-a-rollback.md).

This has none of the counter's faults. It adds no verb, so it shifts no timing. Every warden does it, so it needs no leader. No single word condemns a server. We also thought of reading a seat's sequence number in each scan, which would have cost a verb.

It still cannot prevent a grab before the next scan, which is up to 0.15 s later, or 0.75 s in a wide pool. It misses a restore while no warden watches, and one that undoes only writes or parcels. It also misses one that lowers only one counter.

The tests are the guard `unreported_restore_gives_pages_two_holders`, and the scene `restores/beside-a-paused-holder` with the planted bug `warden-overlooks-a-rollback`.
