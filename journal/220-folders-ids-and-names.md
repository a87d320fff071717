# Folders, typed ids, and what would not shrink

**Status:** stands. `crates/` had grown from 46,473 lines to 56,494 in one round. Five crates kept 10 to 30 files side by side,
123 parameters and fields of the protocol were a bare `server: usize`, and over fifty names each belonged to two or more types.

## The folders

A test forbids two folders to depend on each other. That rule overturned four parts of the layout that we had drawn on paper.

| On paper | The circle | Now |
|---|---|---|
| `parcels/` beside `client/` | The drivers serve the parcels, and the parcels use the cache. | `parcels/` is inside `client/`. |
| `io/` inside `data/` | The background thread attaches channels, and `data/` makes calls on that thread. | `io/` stays below both. |
| Events in `base/` | One event named a seat's state, and the layout uses `base/`. | The event carries the sentence for the log. |
| The lab's `report/` holds its records | Agents make records, and a report samples agents. | `record/` is below `agent/`, and `report/` is above. |

We found these circles by reading the imports before we moved anything.

All public methods of `Client` are now in `client.rs`. That file has 690 lines, and nearly half of them are documentation.
A folder `client/` would have had shorter files, but it would have formed a circle with `data/` (compared on paper only).

## The ids

A client's cache, drivers and store now use `ServerId`, `LeaseId` and `ServerSet`. Before, `trim(server, count)` took two plain numbers, and a set of servers was a `u32` like a lease.
The change added 106 lines, mostly imports, and found no bug. In the protocol, 68 bare server numbers are left.

- **The public interface, the settings and the operator keep `usize`.** People type those numbers, and a wrong number must get an error that names the right ones.
- **The planner and the parcels keep `usize` too.** That is unfinished work. The conversions are at their edges.
- **There is no `PageIndex`.** Page ids are copied, checksummed and popped as arrays of `u32`, so a new type would be cast away in every hot loop.
  Its one likely confusion was with a lease, which now has a type. We did not build this option.

Callgrind counted about 9,900 warm grabs and returns of one thread, in a release build with thin link-time optimisation.

| Instructions | Before | After |
|---|---|---|
| A warm grab | 89.9 | 90.0 |
| A return | 59.8 | 59.8 |

The machine code of the grab has 146 instructions in both builds, and the cache's layout did not change.
Our first version was worse without link-time optimisation: it had 245 instructions in place of 203, because a new helper was not inlined.
Two planted bugs also stopped compiling, although their texts still applied. Only a build of each planted bug showed that.

## One record for each server

The parcels had their own copies of the settings, of the list of servers and of the sessions, and a driver borrowed sessions from them.
Now `client/servers.rs` has one record, which the drivers write and the parcels read.

The other tables by server stay apart, because different programs need different ones (compared on paper only).
The benchmark's Redis peer has a cache and a refiller but no drivers. A warden has counters but no cache. The cache's own record must keep its cache line.

## What would not shrink

We expected dead code and repeats, and that guess was wrong.

- We marked every public function and constant of four crates as deprecated, and let the compiler list their uses. All unused ones were part of the users' interface.
- A search for repeated runs of five lines found 12 exact pairs in 402 files. Most were in the generated C header or in tests.
- Deleting what was left saved 214 lines: `Debug` for private types, forwarding methods, and parts of the node that were public for no caller.
- The folders, the ids, the record and the longer names added 256 lines.
- The conformance suite and the fault interceptors moved to `testing/`. That took 919 lines out of a published crate, but deleted none.

The growth is features and their tests, so only dropping a feature would undo it.
