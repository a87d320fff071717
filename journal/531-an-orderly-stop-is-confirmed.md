# 531. The wardens confirm an orderly stop

**Status:** adopted, in the node's [`stops.rs`](../crates/node/src/region/stops.rs) and the leader's [`runs.rs`](../crates/control/src/leader/runs.rs).

## The problem

A replaced container has a new IPC namespace, so the kernel's count of its region's changes is gone. The node refused its kept volume until an operator added `--assume-current`.
A mark of an orderly stop is not enough, because a copy of the volume has that mark too.

## The options

| Option | Verdict |
|---|---|
| The stopping node tells the wardens | A node knows nothing of them, and they may be stopping too. |
| Every start after an orderly stop waits for the wardens | This has no hole. But a plain restart would need wardens, and a pool need not have any. |
| The leader records each run that it meets, and confirms a stop only of the last | A run that no leader has met goes unnoticed, so a copy from before it would be confirmed. |
| **The same, and each start deletes a receipt of the stop** | The receipt is known by its inode and its time of birth, so no copy of files brings it back. |

The node only names the doubted stop in its hello, in place of a number of its boot that nothing read any more. Whoever opens such a region READs one more word, and goes on only if the leader has written that stop there. Other starts cost one commit, and no round trip.

## What we nearly missed

- A doubting node begins a new count. If it was killed and started again in that namespace, it would have trusted itself. So the doubt lies in the label.
- A count in an *earlier* namespace agrees with a copy from that time. So a missing receipt raises a doubt even where the count is known.
- Clients treat a doubting node as silent, and so did the wardens. Restarted together, each then waited for the other. A cold start now counts such a node as blank.

## What is left

A snapshot of the whole block device brings the receipt back. The wardens then refuse it, unless no leader has met any run since, or their own disks have gone back too.
They are not asked if the node also returns to a namespace that still has the count of that time.
A node that is stopped again before it was confirmed needs `--assume-current`.

## A check that was wrong

The new commit shifted the simulator's seeds. In one, a limit was committed while every server was paused, and the wardens had no leader from the servers' return until the check read their copies.
Nobody can publish then. In that case alone, the check now first waits for a leader and one second.
