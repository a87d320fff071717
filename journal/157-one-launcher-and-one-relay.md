# One launcher and one relay, and a test against circles between folders

**Status:** stands. The code is `testing/harness`, `crates/node/src/local.rs` and `testing/lab/tests/layers`.

## The problem

Seven pieces of code started a local pool, and three relayed TCP. A lesson learned in one did not reach the others.
For example, both the library's tests and the lab had their own way to keep a stopped node's port free.

## What is shared

The library's tests, the C library's tests, the command's tests and the lab now start their nodes through one `Launcher`.
The launcher takes a function that starts one node. So a node can be a thread of the test, a process, or a Redis server.
One `Relay` has the faults of both earlier relays: it delays, holds, refuses and resets. `keelring up` ships to users and cannot depend on test code,
so the addresses, the scratch directory and the signal that ends orphans are in `keelring_node::local`, below both.

These choices were made on paper.

| Not shared | Why |
|---|---|
| The outsider's processes and its relay | A mistake in the harness must not blind both checks. The outsider's two programs now share one `Process`. |
| The memory node's own tests | They test one node without a pool, in a crate below the client. |
| Python's `LocalPool`, and the pool of the documentation's examples | They are published, and the harness is not. |
| The lab's runs of parcels and of restarts | As workloads, they would add groups and many clients in one process to the agent. Each would also have become a different fault test. Only the judge of parcels moved, to `testing/check`. |

The lab's driver of the C library had copies of the header's structs. It now takes them from `keelring-ffi`. `bindgen` would have made every build need libclang.

## Circles

[The earlier rule](39-vocabulary-and-layout.md#no-files-import-each-other-in-a-circle) forbade every circle of imports between files, and nothing checked it.
It cost traits whose only purpose was to carry a call upwards. The rule is now that no two folders of a crate may depend on each other.

A way through the files beside the folders counts, and the test follows exports such as `crate::Client` to the file that defines them. Otherwise nearly every import would seem to go to the crate's root.
The first run found two circles. In the library, an error message named a constant of `Group`, which tied five folders together. In the lab, the Redis client implemented a trait that lived in the agent's folder.
