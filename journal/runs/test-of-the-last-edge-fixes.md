# A test of the fixes for relays, the commands and Dask

An independent tester tested commit e5d3abc4 on one busy machine, with real nodes, relays and Dask workers as separate processes. Commit 8cd8b781 was the control. The Python package had the control's native library.

## What was found

- **A future for one partition made a lazy Dask input lose a fifth of its rows.** The fix for persisted sides had [caused that](../bug-dask-six-wrong-answers.md#what-the-second-fix-broke). It is fixed.
- **A persisted `Delayed` can still be computed again** beside its lazy twin. That is not new, and is [open](../bug-dask-six-wrong-answers.md#what-is-still-open).
- **`limit --restore` failed if its pool file was a pipe.** It is [fixed](../bug-restore-undid-a-limit.md).
- **A stranger on a relay's port can still hold a file for each client that has dialled it in the last 3 s.** Eight loops of `keelring status` gave it about 600 files. On a node with only 128, direct commands failed, and the node ended every session once. No page was lost. That is [open](../bug-stranger-held-a-relayed-nodes-files.md#sessions-that-were-not-silent-yet).

## What held

- The scripts that first showed the six wrong answers of Dask, the two wrong pool files and the hoarded sessions now pass.
- 126 random plans with `optimize`, `persist`, delayed partitions and nested exchanges gave the rows of pandas.
- With the new fix, 215 random plans on a random source kept each id once, and each persisted value. Others were left out, because Dask alone already draws their source twice.
- In 60 races of a change of limit with two restores, the pool and its file always agreed, and no confirmed change was undone. The control failed 39 of them.
- Relayed clients that were idle, or half a second away, kept their sessions and channels. Those that were paused for 3.2 s lost them only where they held an eighth of the node's files, and then resumed with their pages.

## The changed tests

The two Dask tests that are no longer expected to fail keep their assertions, and one other only passes a new argument. The thief in `impostors.rs` now uses its session once, without which that session would end whether or not its key is retired. The removed `hoarded_sessions.py` passes, and the tests in `intruders.rs` ask for more. All are as strict as before.

## What was not tested

RDMA was not tested, and no worker was killed after the new fix except by the project's own tests.
