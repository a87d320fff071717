# 720. A region lies only in memory

**Status:** adopted, in the node's [`memory.rs`](../crates/node/src/region/memory.rs).

## The problem

The block devices of a node and of its warden were rolled back to an orderly stop. The node then served a freed parcel, as the case `rolled_back_region_serves_a_freed_parcel` showed.
Decisions [531](531-an-orderly-stop-is-confirmed.md) and [641](641-a-count-vouches-for-one-mount.md) had each narrowed that hole, and each had left a list of what remained.
A disk gains a region nothing in durability, since the node wipes it after a reboot.

## The options

| Option | Verdict |
|---|---|
| Another witness against a restored disk | A snapshot takes back every file, and a new IPC namespace has no count. Nothing is left to ask. |
| A warning, or a flag that allows disks | The wrong answer would remain. |
| Every region is a memfd that a service manager keeps | A pod needs a file that outlives it. |
| **Refuse all but tmpfs and hugetlbfs** | Chosen. It deletes the list of file systems that copy on write, the guess about overlays, and the check of the mount. |

The count, the witness and the stop checks stay, because `cp` can still restore a file on a tmpfs.

## The way across

A copy to a tmpfs and one start with `--assume-current` already served a moved region, so the refusal names those steps. A command for the move would have had to keep the deleted checks, in order to judge the old file.
The tests move regions of formats 7, 11 and 12, the last under a running holder.

## A small `/dev/shm`

`keelring up` and `LocalPool` fell back to the temporary directory, which is a disk in most containers. The region's path there is now a link to a memfd, through `/proc`.
The small files stay beside the link, and `up` holds the memfd, so a killed node can still be started again with its pages. Passing a descriptor to the node would have lost that. Mounting a tmpfs needs a right that containers lack.

## The cost

A region can no longer exceed the machine's memory and swap. The tests make their regions in `/dev/shm`.
