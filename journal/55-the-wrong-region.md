# A node on the wrong region costs no data

**Status:** adopted, in `crates/node/src/region/identity.rs` and `crates/protocol/src/client/driver`.

## The problem

At f0d1979 two slips of an operator destroyed data.

1. A node was started once through a symbolic link to its region. It looked for the identity file beside the
   link, found none, took the region for a copy, and wiped it.
2. A node ran for half a second on a mistyped `--region`. Every client met a blank region, concluded that its
   pages were gone, and dropped its lease. The real region was untouched.

Both have one cause: the absence of proof that this is the right memory was taken as proof that the right
memory is gone.

## Finding the region's identity file

| Option | Symbolic link | Hard link, rename, bind mount of the file | A copy |
|---|---|---|---|
| Beside the path as given (f0d1979) | wiped | wiped | wiped |
| Beside the resolved path | kept | wiped | wiped |
| **The same, and the region also records its own boot, device, inode and birth time** | kept | refused, unchanged | wiped |
| Trust that record alone, with no second file | kept | kept | an old state poured back into the same file is served |

The second option fixes the reported case and leaves its siblings. With the third, the node knows that it is
looking at the very memory that was served. It cannot rule out a rollback without the identity file, so it
neither serves nor wipes the region.

## What a client does when other memory answers

| Option | A mistyped path | A rebooted server |
|---|---|---|
| Drop the lease at once (f0d1979) | every page lost | holders are told at once |
| Keep the seat until the server is formatted again | nothing lost | holders wait for an operator, perhaps for hours |
| The node says whether its memory is gone | nothing lost | it cannot know: after a reboot, a tmpfs is as empty as a mistyped path |
| **Keep the seat until other memory has answered for four leases** | nothing lost, if the node is stopped within 16 s | holders are told after 16 s, or at the format |

These options were compared on paper. My first plan was the second. The existing fault test
`blank_it_is_refused_until_it_is_formatted` expects `LeaseLost` before any format, and it is right: a job that can
recompute its pages should not wait for a person. That test is unchanged. Only time in which the wrong memory
answers counts, so stopping the node stops the clock.

Proof still ends a lease at once: a fence, a poisoned server, or another format of this very server.

## Tests

- `a_symbolic_link_leads_to_the_same_memory` and `a_hard_link_or_a_rename_is_refused_and_loses_nothing`, in the node.
- `on_the_wrong_region_for_a_while_it_costs_no_lease`, with real processes.
- The simulator's fault `server_misplaced`, in every storm suite. A lease that is lost to it counts as `evicted`.

## Left open

An older region of the same server, with its own identity file, looks like a new format and ends the leases.
Formats have no order that a client could check.
