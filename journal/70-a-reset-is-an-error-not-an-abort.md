# A NIC's reset is an error, not an abort

**Status:** adopted (1f30b31).

## The problem

After a firmware reset or a reload of the driver, every call that destroys something returns `EIO`. The binding
`sideway` asserts success in its destructors. The first queue pair panicked, the second panicked during the unwinding,
and the user's program was aborted. Nobody read the device's asynchronous events either, so a node would have
stayed up on a dead device.

`scripts/stand-in journal/runs/rdma/bad-neighbour.sh PROGRAM` resets a warden's device.

| Option | The warden | |
|---|---|---|
| `sideway` (01b996e) | is aborted, with status 134 | |
| `sideway`, with `RDMAV_ALLOW_DISASSOC_DESTROY=1` | not built | A library must not set its host's environment, and any other failure would still abort. |
| `sideway`, with its values never dropped | not built | Each holds counted references to the others, so the device could never be closed. |
| **Own the calls, on `sideway`'s own `rdma-mummy-sys`** | reconnects, and exits with 0 when asked | Chosen. |

The transport needs five kinds of object, and their wrappers are about 900 lines. They also post without allocating.

## What a reset now does

A client's session fails like any other. The next attempt sees the fatal event, and opens the device again.

A node could exit and leave the rest to its supervisor. It reopens the device instead, since not every node has a
supervisor. It closes its listener, ends all sessions, registers the same region again, and takes a new incarnation. To the
clients that is a restart, so the protocol needs no new case. A revocation that the device refuses is handled in the
same way, and the node answers no ping that would rest on that revocation.

After a reset the library frees nothing, so each of a client's connections leaks a few kilobytes and one descriptor.
