# 311. A region outlives what Linux cleans up, and its lock outlives its device

**Status.** Stands.

A reading of commit `325c1a76` against Linux 6.12 and systemd found three ways in which the system ends something before we had assumed.

## A logout deleted a region

The node's help recommended `/dev/shm`. There, `systemd-logind` deletes an ordinary user's files when that user's last session ends. The doctor then passed, and the next start was blank.
Our manual warned of the wrong thing, since logind spares the System V segment of a running node.

| Option | Outcome |
|---|---|
| Warn when the file has no link | The pages are lost all the same. |
| Link the open file again | Linux refuses that once the last link is gone. |
| Move to a new file while serving | Not built. Every worker would have to stop, a NIC's registration cannot follow, and `rm` followed by `kill -9` would leak the whole region. |
| **Make no region where logind would delete it** | The node asks logind for its setting, and whether the user lingers. An existing region still opens. |
| **Write a deleted region back when the node stops** | Each piece is freed before it is written, so that needs no memory. A crash before the stop still loses the pages, so the doctor fails until then. |

A node that was restarted without a wait could have begun blank before the old one had written anything. So the old node holds the path with a locked, empty file, from within a second of the deletion.
Trial pools mark their directories as temporary, or their regions would come back after the clean-up. They keep `/dev/shm` inside a session, which outlasts them. The test has scripts in logind's place, and no real logout was tried.

## `kernel.shm_rmid_forced=1` refused every restart

That setting ends a segment with its last process, so no node ever found its count of changes. A better message would have left operators to pass `--assume-current` always, which is unsafe.
A count in POSIX shared memory is a file, which a restore of files takes back. A count that is saved at an orderly stop fails after a crash. Semaphores are exact, and the setting spares them.
They cost a system call for each change, on such machines only. That was not measured.

## A killed node's lock went before its queue pairs

Linux released a killed process's later descriptor first: a lock after 3 ms, and an earlier file that was slow to close after 256 ms. An RDMA node opened its device before its region.
So a new node could serve while the old queue pairs still took a frozen client's WRITEs.

Opening the region first would rest on an order that Linux does not promise, and a device that is reopened after a reset gets whichever number is free.
The node instead leaves a copy of the region's descriptor in the queue of a Unix socket. The socket's release only queues the region's, which so comes behind all of the process's own files.
The test has slow files both below and above the region's number.
