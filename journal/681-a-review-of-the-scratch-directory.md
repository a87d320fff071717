# 681. A review of the scratch directory

[`keelring scratch`](610-a-scratch-directory.md) had been tried only by its author. This review is of commit 43b41724.

## What held

Three to eight threads wrote, truncated, punched, evicted and read their files, with and without `O_DIRECT`, and compared each read with a model. **No read was wrong, and no thread hung.** Every server that answered got all its pages back.

| Fault | What the threads saw |
|---|---|
| None, with mapped writes and `fstrim` too | 4,315 right reads |
| A node restarts in good order; is killed for 15 s; is paused for 15 s | No error |
| A node stays dead; loses its memory | Right reads, and then `EIO` |
| The pool runs full; the command is killed; it is paused for 7 s | Right reads, and then `EIO` |

Eleven odd names and four odd spellings of a path all worked, also after a kill. A size of 8 TiB starts in 0.8 s, and takes 300 MB of local memory.

## What broke

Each of these has a test that failed first.

| Finding | Cure |
|---|---|
| The default size ignored an operator's limit. Filling the directory then lost every file, in place of giving `ENOSPC`. | The default is within the client's limit, and its teams'. |
| After an unmount by hand and a second start, stopping the first command unmounted the second's directory. Programs would have gone on in the one beneath. | The FUSE mount's source names its command, which removes no other. |
| When all servers were silent, a write to a new block lost every file after 10 s, and not after the documented 30 s. | Only a full pool has the shorter wait. |
| After a parent was renamed, a stop exited with 0 and left both mounts. | It asks where its open root now is. |
| A program that called `flock` on the directory waited for ever. One that held the parent's made a stop fail after 60 s. | The command uses record locks. |

## Left as it is

- A stop waits up to 30 s for transfers to a silent server.
- A lease that is lost while the directory is idle is reported only at the next use. A stop before that exits with 0.
- There is one inode for each 64 KiB, so small files run out of those first.
