# 641. The kernel's count vouches for a stop only within one mount

**Status:** the check of the receipt's time is in the node's [`stops.rs`](../crates/node/src/region/stops.rs). The check of the mount is deleted, since [no region lies on a disk](720-regions-only-in-memory.md).

## The problem

A node stops in one IPC namespace, and its block device gets a snapshot. It runs in a second namespace, and then returns to the first on the snapshot.
It [served the old memory](bug-old-namespace-vouched-for-a-copy.md), and we had concluded that the files and the kernel are then exactly as after a plain stop.

That was wrong about the kernel. A block device cannot be restored under a mounted file system, and the kernel shows that a file system was mounted anew.

## The options

| Option | Verdict |
|---|---|
| Every start after a stop waits for the wardens | A plain restart must not need them. |
| The wardens publish the stops that they have confirmed, and clients refuse a second run after one | It changes the map and the handshake. A new client of a lone server would not hear of it. |
| The second namespace needs `--assume-current` again | Containers would no longer heal. |
| Compare the mount's id | Each container, and each start of a unit with mounts of its own, gets a new id. It is only the fallback. |
| **Compare the inode of the file system's folder in `/sys/fs`** | Chosen. The drivers of ext4, XFS and F2FS make that folder at the first mount, and keep it until the last. |

A stop records that number, together with the receipt's time of last change. That time exposes a receipt that a hard link has brought back.
If either differs, the node asks the wardens, as it does in a new namespace. They have recorded the second run before it served, so they refuse. A tmpfs has no device, and only the time counts there.

A stop now also raises the count *after* it has left its mark. A snapshot between the two steps had the last count and no mark, and so passed for a crash.

## The cost

After a remount, or a `chown` of the receipt, a restart needs the wardens or `--assume-current`. So does a restart in a new mount namespace, on an overlay or without `/sys`.

## What is left

- A file system that goes back while it stays mounted, as one on NFS can.
- Another file system than those three, before Linux 6.8, whose mounts' ids are reused.
- A snapshot from after a *crash*. The second run then needs `--assume-current`, as it did before [decision 531](531-an-orderly-stop-is-confirmed.md).

One test restores a real ext4 on a loop device, and another uses the hard link of the old expected failure. XFS and F2FS were not tried.
