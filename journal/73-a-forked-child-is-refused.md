# A forked child is refused

**Status:** adopted, in `crates/keelring/src/os/fork.rs`.

## The problem

At f0d1979 the documents said only that a client does not survive `fork`. A child that used its parent's
client anyway got a copy of the reserves, and no background thread. Parent and child then grabbed the same
page, which breaks promise 1. The child's reads waited for ever, and dropping its client panicked.

A library cannot forbid a fork. Python's `multiprocessing` and many servers fork without being asked. So
the child's calls must fail, and the check must cost a warm grab next to nothing.

## Options

These were weighed on paper, and only the last was built.

| Option | Cost of a call | Why not |
|---|---|---|
| Compare `getpid()` with the client's | a system call, since glibc no longer caches the id | It is several times the cost of a grab. Ids also repeat across namespaces. |
| A flag on a page with `MADV_WIPEONFORK` | a load from a page of its own | It would also catch `_Fork` and a raw `clone`. But the page costs a cold grab one more TLB miss, and such a child of a threaded process may not call a library like this anyway. |
| Start a new background thread in the child | none | The child would need its own leases, so it would be a new client. The parent's pages could still not be used. |
| **A `pthread_atfork` handler marks each open client as inherited** | one load of a byte | Chosen. |

## What the child does

Every call on an inherited client or its pages fails with `Error::Forked`, or `KEELRING_FORKED` in C. The
child never stops or frees that client: its locks may belong to threads that the child does not have, and
its sockets are the parent's. The client keeps its number, so a page of the parent is never taken for a
page of a client that the child opens.

`crates/ffi/tests/fork.rs` tries every call in a child, in Rust and in C, and then connects a new client there.

## What we had not thought of at first

- `connect` took a process-wide mutex to choose a client number. A fork during another thread's `connect`
  would have left it locked in the child, so numbers are now taken with an atomic swap. For the same
  reason the handler is not installed through a `Once`.
- A child holds copies of the parent's sockets until it calls `exec` or exits. Closing a socket in the
  parent then tells the server nothing, so code that must end a connection has to shut it down.
- After a fork, the parent's next write to each of its pages of memory faults once. The handle tables are
  marked `MADV_WIPEONFORK`, which spares them that. The rest of the client is on the ordinary heap, so the
  parent's first calls after a fork can fault. `posix_spawn` does not have this cost.
