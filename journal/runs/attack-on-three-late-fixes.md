# An attack on the fixes for Dask's futures, overlapping additions and a sleeping member

An independent tester tested commit 6f40454a on one busy machine, with real nodes, commands and Dask workers as separate processes. Commit 8cd8b781 was the control. The Python package had the control's native library.

## What was found

- **A future that no side was given still cost a lazy Dask input a fifth of its rows,** if its siblings were on the other side of a join, or if both sides had its partition. The control kept every row. See [the journal of those fixes](../bug-dask-six-wrong-answers.md).
- **One Dask input with both a future and that future's lazy siblings mixes two runs,** as in Dask's own shuffle. The control kept every row in one such plan, and lost rows in another.
- **Delayed partitions that the client had computed one by one made a shuffle raise a `RuntimeError`.** The control gave the right rows.
- **A member that had slept through a rolling upgrade renewed nothing if it woke beside a paused or dead server.** A fellow's parcel was gone 7.6 s after that fellow's death, with a keep time of 6 s. The control lost it too. See [the journal of that fix](../bug-orderly-changes-lost-a-group.md).
- **Such a member also stops renewing if it then runs through a second rolling upgrade.** A member that had never slept kept the parcel, here and beside a dead server.

## What held

- In 24 random runs, two or three servers were added at once beside an idle group. The commands were killed, paused, doubled and repeated. Every pool passed its audit, and every parcel stayed. Where the group was older than the additions, no job could start on the new servers alone.
- With all servers answering, a member that had slept through one or two rolling upgrades kept a fellow's parcel for five keep times, also from 0.1 s away. Its close did not harm the fellow.
- A lazy side kept its rows beside a future on the other side, also behind a further shuffle, and when each side had a future of the other's source.

## What was not tested

RDMA was not tested, and no Dask worker was killed except by the project's own tests.
