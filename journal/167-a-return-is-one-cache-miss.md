# A scattered return is one cache miss, so it must be short

**Status:** stands. The code is `Handle::give_back` in `crates/ffi/src/handle.rs`, and `crates/keelring/src/os/registry.rs`.

## The problem

An engine that returns random pages one at a time spent three cores in `keelring_return` at the peak. The aim was half.

About 70% of the call's samples are on one load: the word that [records the handle](75-two-bits-for-a-handle.md). That load is what refuses a second return of the same handle,
so it cannot go. But the processor overlaps the misses of successive calls, as far as it can look ahead. In a toy loop with the same two CASes, a call with 120
other instructions took 132 and 153 ns, one with 40 took 57 and 68, and one with none took 38 and 47. So the cost follows the number of instructions.

## Options

| Option | Outcome |
|---|---|
| Look the lease up once, keep the errors out of line, and give the return set a large first level (a9200cc) | 123, 112 and 115 ns in a fleet, against 172, 191 and 176 at a41b433. |
| **Also keep a lease and its return set side by side, and let a fork end the child's leases** (5f15a1c) | See below. The call has about 115 instructions. |
| Huge pages for the table | 63, 63 and 67 ns against 66, 65 and 70 in one process, for 14 MiB more. Not kept, and never committed. |
| Check the handle later, on the background thread | On paper. A bad handle would no longer get an error. |

## The result

    PAGES=8000000 scripts/c-bench 'aged 1 4 400000 1 1e6' 'aged 48 4 340000 1 2.5e7'

These are nanoseconds for each return, in turn on a quiet machine. The new build also had a draft of the policy of windows.

| | a41b433 | 5f15a1c | Ratio of the medians |
|---|---|---|---|
| 48 processes at 25 M pages a second | 168, 168, 124 | 101, 104, 96 | 0.60 |
| One process | 93, 88, 89 | 75, 63, 62 | 0.71 |

So the aim of a half is missed.

`keelring_return_pages` asks for 64 words at once, and is the way to go further.
