# A warm grab touches few pages of memory

**Status:** stands. The target is missed through C. [1420](1420-a-woken-grab-waits-for-two-misses.md) amends it. The code is `cache/warm.rs`, `crates/ffi/src/grab.rs` and `crates/keelring/src/os/fork.rs`.

## The problem

In `single`, a thread grabs one page each time that it wakes. The p99 was 24 us, and the target is 12.

The times have two humps. Nearly all grabs take a few microseconds, and about one in a hundred takes 20 to 45. So the p99 only says whether the second hump
has more or less than 1% of the grabs, and jumps between 5 and 30 us when that share barely moves.

- **The second hump is not the library's own work.** In a trace, no worker had a page fault in the library, and none woke the background thread.
  Its share grows with the length of an ordinary grab. Each core takes about 9,000 timer interrupts a second in this workload, which is 0.9% for each microsecond.
- **The first hump is walks of the page tables**, we believe. The machine has no counters to prove it. A thread that has just woken finds nothing in the TLB,
  and a walk in a virtual machine reads both the guest's tables and the host's.

So the only remedy is a shorter grab, and the way to that is fewer pages of memory.

## The choice

By the disassembly, a grab through C touched ten pages. It now touches five (6d0c5f7): its code, the client, the cache, the reserve's cell and the table of handles.

| Page | What became of it |
|---|---|
| The mark of an inherited client, and the linker's table that leads to it | The handler for `fork` closes the child's windows, which the fast grab checks anyway. |
| The end of the cache, for the choice of clock | The client has a copy. The cache is aligned so that its start and its first servers share a page. |
| The table of tables | The C client points to its servers' tables, and asks for the likely one before it pops. |
| A second page of code | The fast grab is inlined, and everything else is marked cold. |

A copy of the next few ids inside the cache's own page would save one more. It needs a second lock-free hand-off, and through C the table would still be
fetched at the same moment. We did not build it.

## The result

    keelring-lab bench workloads/single.toml --via rust --seconds 5 --set warm_up_s=2 --set drain=false

The builds ran in turn on a quiet machine of 32 cores. The last column also has a draft of the policy of windows.

| | a41b433 | 6d0c5f7, on another machine | With windows |
|---|---|---|---|
| Rust: median, us | 2.0, 1.7, 1.8 | 1.5, 1.5, 1.4 | 1.2, 1.2, 1.2 |
| Rust: p99, us | 39, 26, 35 | 28, 21, 4.9 | **3.8, 3.7, 3.7** |
| Rust: misses, % | 1.37, 1.05, 1.21 | 1.08, 1.01, 0.92 | 0.77, 0.71, 0.72 |
| C: median, us | 2.8, 2.8, 2.7 | 1.9, 2.0, 2.2 | 1.9, 2.2, 1.9 |
| C: p99, us | 49, 51, 47 | 37, 41, 45 | **37, 45, 37** |
| C: misses, % | 1.96, 1.98, 1.79 | 1.35, 1.47, 1.60 | 1.37, 1.65, 1.31 |

The allocator that does nothing had a median of 0.6 us and 0.27% of misses. So the target is met through Rust, and missed through C.

One run through C at a third of the rate supports the account of the second hump. Its grabs were no faster, with a median of 2.2 us. But with a third of the interrupts,
the misses were 0.45% and the p99 was 4.9 us.

## Wrong guesses

We first suspected the slow path that a thread takes when its reserve is empty, and then page faults on a deeper stack. The slow path is a third hump, at 6 to 10 us, and is no miss.
