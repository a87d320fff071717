# Warm calls through C touch no fresh memory

**Status:** adopted, in `crates/ffi/src/table/` and `crates/ffi/src/message.rs`.

## The problem

Promise 3 says that a grab ends within 100 ms of its deadline. At f0d1979 that failed with a single C client,
when 48 threads that never sleep shared four cores. `scripts/c-bench crowded` makes that load.

A thread on such a core also waits tens of milliseconds whenever it is preempted, so a slow call alone proves
nothing. But these threads leave a core voluntarily only inside the library. The benchmark therefore counts
each thread's voluntary context switches, and can run the same load on calls that do nothing.

| Library | Grabs over 100 ms that blocked | That were only preempted | Longest, ms | Page faults |
|---|---|---|---|---|
| Calls that do nothing | 0, 0 | 0, 0 | 72, 48 | 0 |
| f0d1979 | 30, 13, 17 | 0, 0, 0 | 296, 127, 216 | about 3,170 |
| f0d1979 with `MALLOC_ARENA_MAX=1` | 27, 22 | 0, 0 | 324, 356 | about 3,080 |

We then sampled `/proc/PID/task/*/stack` of the workers that were not runnable, every 2 ms. Of 2,108 samples,
1,743 were in `mmap`, 348 in a page fault under `mmap_read_lock_killable`, and 17 in `munmap`. All of those
wait for the kernel's lock on the address space. The lock passes to the next thread in its queue, which then
needs a core before anybody else can go on.

The library went to that lock from four places:

- The table mapped 64 KiB for each thread's first grab, and again for each 4,096 grabs.
- The table faulted once in 256 grabs while it grew. The first fault in a new mapping takes the lock too.
- After `dlopen`, a thread's first use of any thread-local variable calls `malloc`, even if the variable is
  constant and has no destructor. A thread's first `malloc` maps an arena.
- The array grabs built a `Vec`.

## Options

The last three rows are `scripts/c-bench crowded first` on a quiet machine, three times each.

| Option | Blocked for over 100 ms | Page faults | A thread's first grab, median us |
|---|---|---|---|
| The new table under the old Rust cache, which had thread-locals (8d0384e; one run, busy machine) | 8 | 98 | 51 |
| f0d1979 | 22, 30, 18 | 3,174, 3,171, 3,173 | 61, 96, 51 |
| No thread-locals and no `mmap`, but workers extend the table (9abc05b without its call to `FreeList::fill`) | 0, 0, 0 | 52, 51, 51 | not run |
| **The same, and the background thread extends the table** (9abc05b) | 0, 0, 0 | 0, 0, 0 | 4.1, 4.1, 1.1 |

The third row blocked nobody here, because this kernel locks only the one mapping for most faults. We chose
the fourth all the same. Before Linux 6.4 every fault takes the lock, and a fault alone can cost a grab its 12 us.
Of 600 first grabs, 3 took over 12 us. At f0d1979 all 600 did.

Two options were compared only on paper. A thread-local with the initial-exec model needs no `malloc`, but stable Rust
cannot ask for one, and `dlopen` fails when the loader's spare room runs out. A table entry that travels
through the reserve with each page would save a grab one CAS, but would make the reserve three times as
large and tie the Rust cache to C.

## The choice

- The background thread calls a hook before each refill. The hook readies slots for every page in the reserve.
- A thread picks its cursor by a hash of its stack's address.
- An array grab uses the caller's array as its working space.
- A refusal leaves a code under a pthread key, and `keelring_last_error` writes the text. A refused grab has
  the same deadline as any other, and its message was a thread-local too.
- The hook also clears the table when a lease has ended. That work was in the call that reported the loss, and
  took 792 ms with 33 million handles. That call now took 0.07 ms.

`crates/ffi/tests/warm.rs` loads the library with `dlopen`, and counts the allocations and page faults of new
threads. Before the array grabs changed, it counted 257 allocations for each thread. Without the call to
`FreeList::fill`, it counts 4 or 5 faults for each.

## Wrong guesses

- We expected `malloc`'s arenas to be most of the cause. One arena changed nothing, since the table's own `mmap` was enough.
- The first version (8d0384e) let the background thread call `mmap` whenever a table doubled. That only moved
  the wait to the thread that renews the lease, as [the headroom's journal](76-heap-headroom-for-the-background-thread.md)
  shows. Since fc00af6 the thread that connects maps 32 MiB for each table. Only a larger table maps again.
