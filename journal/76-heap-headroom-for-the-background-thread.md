# Heap headroom for the background thread

**Status:** adopted, in `crates/keelring/src/runtime/headroom.rs`.

## The problem

At f0d1979, 640 clients of 48 workers at nice 19 went from idle to the peak through the C library,
and healthy clients lost their leases. Nobody knew why. The project's own benchmark never showed it,
because its workers are warm before the load starts.

## How we found the cause

[`surge.c`](runs/starved/surge.c) makes that load. Its parent process runs in real time, and reads
each background thread's `schedstat` ten times a second. When a thread has not run for 0.7 s, the
parent reads the thread's kernel stack, and after 1.5 s the stacks of its 48 workers too.

    cargo build --release -p keelring-cli -p keelring-ffi        # at f0d1979, as root, on 32 cores
    journal/runs/starved/surge.sh target/release 640 14 RUN HOLD WARM

`RUN` is the pages that a thread grabs at each wake-up, and `HOLD` the pages that it keeps. With
`WARM = 1` each worker grabs and returns before the load. With `WARM = 2` it does that, and during
the load it also maps 256 KiB of its own twice a second, as any application may. Each row is one
run, on Linux 7.3 and glibc 2.36.

| RUN, HOLD, WARM | Leases lost | Clients | Where each evicted client's thread was for over 3 s | Longest stall |
|---|---|---|---|---|
| 16, 2048, 0 | 138 | 36 | 36 in `mprotect` | 13.7 s |
| 64, 4096, 0 | 36 | 9 | 4 in `mprotect`, 2 in `mmap`, 3 in a page fault | 6.6 s |
| 4, 2048, 0 | 9 | 3 | 3 in `mprotect` | 10.6 s |
| 32, 512, 0 | 20 | 5 | 5 in `mprotect` | 11.1 s |
| 256, 4096, 0 | 0 | 0 | | none |
| 16, 2048, 1 | 0 | 0 | | 1.2 s, waiting for a core |

All 53 evicted clients were waiting for one lock: the kernel's `mmap_lock` on the address space.

- `mprotect` is how glibc grows a thread's heap, a few pages at a time. The background thread's
  heap grows with the pages that the client holds.
- `mmap` is how glibc serves a block of over 128 KiB. The first page fault in such a new mapping
  takes the same lock (`lock_mm_and_find_vma`), here while `recv` filled a buffer.

The workers of those clients were in the same queue, in `mmap` and in first page faults, for the C
handle table and their own heaps. Many were *runnable* inside `lock_mm_and_find_vma`: the kernel had
handed them the lock, and they were waiting for a core among 30,000 others. The queue is first in,
first out, and lends no priority. So the background thread, at nice -5, waited for several rounds of
the whole run queue. This is priority inversion, like the one in `malloc` that we had removed
earlier, but one level down.

## The options

These runs used f0d1979 with the headroom behind an environment variable, off and on in turn.

| RUN, HOLD, WARM | Leases lost without headroom | With it | Longest stall without | With it |
|---|---|---|---|---|
| 16, 2048, 0 | 100 | 0 | 13.7 s | 1.0 s, waiting for a core |
| 32, 4096, 0 | 48 | 0 | 13.1 s | under 0.7 s |
| 16, 2048, 2 | 120 | 0 | 13.0 s | under 0.7 s |

The two options that are marked "Not built" were compared only on paper.

| Option | Verdict |
|---|---|
| Keep the library's workers from mapping memory | Needed for prompt grabs, but not enough. In the last row our workers are warm, and the application's own `mmap` evicts 30 clients. |
| A global allocator of our own | A Rust library cannot choose the allocator of its host. Not built. |
| Renew from a second thread that never allocates | The lease word is also the commit point, so two threads would share it. Refills would still stall. Not built. |
| **Reserve 59 MiB of heap when the thread starts** | Chosen. It takes 500 system calls at `connect`, and touches 2 MiB. |

`crates/keelring/tests/headroom.rs` fails without the headroom.

## Wrong guesses

We also suspected the run queue, `malloc`'s own locks and starved memory nodes. No background
thread was seen in a futex for 0.7 s, none of the evicted clients was merely waiting for a core, and
the nodes waited as long in the clean runs as in the bad ones.

## What is left

- A background thread that needs more than the headroom maps memory again.
- The method relies on glibc's `malloc`. Other allocators map memory in far larger steps, but they
  still do so.
- Before Linux 6.4 every page fault takes `mmap_lock`, so the first touch of the headroom can wait
  there too. We had no such kernel to measure.
