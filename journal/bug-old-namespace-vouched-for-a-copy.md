# An earlier namespace vouched for an old copy

A node ran in one IPC namespace, then in another, and then in the first again on restored files. The first kernel count had missed the second run. We tried three copies with real processes.

| The files were copied | Before | Now |
|---|---|---|
| in the first run, after its last change | served | An orderly stop counts as a change, so the copy is stale, and is wiped. |
| in the second run | served, since a region may be ahead of the kernel's count | The count leaps by 2^20 when a kernel begins to keep it. A count that is so far behind proves nothing, and the node refuses to start. |
| between the two, with the stop's receipt, as by a snapshot of the block device | served | It was still served, until [decision 641](641-a-count-vouches-for-one-mount.md). |

Commit 916cbd94 served the first two as well. But there the second run needed `--assume-current`, and since [decision 531](531-an-orderly-stop-is-confirmed.md) it needs no operator.

## What is still open

In the third case, the files and the kernel are exactly as after a plain stop. Only the wardens know better, and a plain restart must not need them.
It takes one machine that is not rebooted, a node that changes its namespace twice, and a restore of the block device in between.

That was our view then. [The kernel does know better](641-a-count-vouches-for-one-mount.md), and the case is closed.
