# 700. No circles, and one outsider

## The problem

The `layers` test excused 31 files and folders in ten circles. The outsider was two programs that shared files by `#[path]`.
"Guest" had four meanings. Five files of 525 to 859 lines each did several jobs.

## The circles

All had one of four causes, and the list of excuses is gone.

| Cause | Examples | Cure |
|---|---|---|
| A type lay in the file of the algorithm that uses it. | `Piece`, `Leftovers`, `Board`, `Keyring`, `Span` | Move the type down. |
| A low type had methods that call a high layer. | `Page::read`, `Client::join_group`, `Group::writer` | The `impl` block lies in the layer that it calls. |
| A suite both called its scenes and lent them helpers. | `leases`, `turns` | `staging.rs` has the helpers. |
| The client owns the thread that tends its streams, and a stream holds its client. | `Keeper` | The keeper knows only a trait of one method. |

Only the last needed more than a move. Making one file a child of the other would have passed the test too, and helped no reader.

## Words

| Word | It still means | Renamed |
|---|---|---|
| guest | a part that has moved, and a virtual machine | A server beyond the homes is a *stopgap*. The event loop has a *bridge* to Tokio. |
| mark | a signature on a handshake, and a flag in a word | A place in a window of bytes is a `Receipt`. |
| record | an entry of a ledger, and the state of a group, a server or a warden | A System V segment has `Contents`. |
| witness | a server that vouches for a map, and the `.witness` file, whose name operators know | A slot that the watcher remembers is `occupied`. |
| link | a path through the network, and a pointer between parts | Nothing. Both are the field's own words. |

## What stays double

- **The hedges of parcels and streams.** We took them for one logic, written twice. But a parcel's read lands in the caller's
  buffer, so it must fail before the other copy is asked. A stream owns its buffers, so both reads race. Only the formula for the
  patience could be shared, which would save two lines and cut a small chunk's patience from 5 ms to 2 ms.
- **The count of witnesses** in `catch_up.rs` and in `sessions.rs`. They differ when a number is reserved: only the second accepts
  the answers of all listed servers in place of a majority.
- **The reader of format 7,** which must not follow later changes, and the C library's signatures for reads and writes. Those were
  most of what a search for copied lines found in `crates/`.
- **The harness of `testing/known-issues`.** The restores of real virtual machines use it too, so moving the known issues would not delete it.

A search by name for unused public items found one in an internal crate, `CaughtUpWord::uptime`.

## Switches

Each switch that is off by default says why beside its definition. Flags that choose a command's action or output, such as `--json`
and `--force`, have only their help. The feature `testing` lets a test wrap a client's transport. It gains a user nothing, and its hooks may change.

## The check, and the cost

We compared whole traces with those of 24c1a698: three seeds of each suite, and one of each scene. All 382 that took under 3 s were
identical, over 7.1 million lines, and 11 longer ones were skipped. One seemed to differ at first, because its scene subtracts from the seed
and so panicked in a build that checks for overflow.

None of this made `crates/` smaller. Imports and comments added about 260 lines.

## The tests' time on eight cores

From a fresh clone, `scripts/test` took 18 minutes on eight cores of a busy machine, against our aim of 10. The builds took under four, and the simulator's suites ten. The tests that need cores of their own then ran in turn.
