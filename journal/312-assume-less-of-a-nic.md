# 312. Assume no more of a NIC than InfiniBand promises

**Status.** Stands. It comes from a reading of commit `325c1a76` against Linux 6.12, rdma-core 67 and quotations of InfiniBand's clause o9-20. Nothing here ran on a NIC.

## A completed WRITE need not be in memory

A seal is committed on the session's queue pair, after the pages' WRITEs have completed on a channel's. But a completion says only that the node's device has the bytes. We know of no NIC that shows the difference.

| Option | Outcome |
|---|---|
| Let the doctor try it | A pass proves nothing about a rare race. |
| Flush only before a seal | A return, or a read on another channel, needs the same. And the channel may be another thread's by then. |
| **End each list of WRITEs with a READ of one byte** | It is posted with the list, so it costs a verb. It costs a round trip only if the list has filled the queue or the ring. |

## WRITEs can overtake each other

Adaptive routing allows that from the ConnectX-5 on, and our table of ordering forbade it. The protocol needs only a WRITE before a later CAS or READ.
The table now says so, and the simulator's RDMA runs reorder WRITEs. The one place that writes the same bytes twice in a list is the format of a sparse region, which is always over TCP.

## A ConnectX pins its queues

We had budgeted only our own buffers, at 1.5 MiB for a server, since Soft-RoCE and the stand-in charge nothing else. By mlx5's arithmetic, a channel's queues added 164 KiB, so eleven channels took 3.2 MiB.
Four servers could then exceed the usual limit of 8 MiB, and transfers failed to the server that got no channel.

| Change | Its gain, by that arithmetic |
|---|---|
| Inline at most 60 bytes, and not 64 | A request takes 256 bytes and not 512, so a channel's queues take 100 KiB, and a server 2.6 MiB. Four still do not fit. |
| Give each server an equal share of the limit, and shrink its channels to fit | Thirteen servers fit 8 MiB with all their channels. Without a limit nothing shrinks. |

Refusing a channel beyond the share would have been simpler, but would fail transfers on devices that charge less. Pinned buffers of the user's are not counted, and can still use the limit up.
