# 1420. A woken grab waits for two misses in a row

**Status:** stands. The target of twice `--via nothing` is missed, and no shared library can meet it. It amends [166](166-a-warm-grab-touches-five-pages.md), [236](236-a-cold-grab-waits-for-its-misses-together.md) and [660](660-where-the-workers-time-goes.md).
The code is `cache/warm.rs`, `cache/hint.rs`, `crates/keelring/src/os/platform/reserves.rs` and `crates/ffi/src/grab.rs`.

## The problem

At full size, the first grab after a wake-up took 2.2 us through C, and 0.37 us for the allocator that does nothing.

All figures here are from *slices* on four cores of a busy virtual EPYC of family 26: 80 clients at their true rates, divided among fleets that ran side by side. Runs differ twofold with the machine's load, so compare only within a column. Nothing here ran at full size.

## The floor

[`null.c`](1420/null.c) is a library with our interface, which only waits for memory in a chosen *shape*. These are medians of `single`, in us.

| Shape | What a grab waits for | Run 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|---|
| | `--via nothing` | 0.54 | | | | |
| 0 | its code | 0.99 | | | | |
| 1 | and one line of the client | 1.34 | 1.22 | 1.28 | 1.15 | 1.34 |
| 5 | the same, asked for in order to write it | | 1.22 | 1.28 | | |
| 2 | three lines of that page, in a row | 1.79 | | | | |
| 3 | two lines, and then a cell in a nearby page | 1.98 | | | | |
| 4 | two lines, and then a cell in a distant page | 2.18 | 1.98 | 1.92 | | |
| 7, 8 | as 3 and 4, with a hint of the cell's address in the first line | | 1.66, 1.79 | 1.73, 1.79 | -, 1.79 | -, 1.98 |
| 11, 12 | as 8, with the cell in a huge page; and that page's walk begun at once | | | | 1.66, 1.60 | 1.73, 1.79 |
| **10** | **as 7, with everything in one huge page** | | 1.34 | 1.34 | 1.34 | 1.47 |
| 6 | two lines in a row, with copies of the next cells beside the second | | 1.54 | 1.47 | 1.47 | 1.60 |
| 9 | the same, asking for four servers' lines at once | | 1.28 | 1.34 | | |
| | the old library | 2.43 | 2.30 | 2.30 | 2.30 | 2.56 |

**A library that touches no data takes 1.8 times as long as nothing, and one that claims a page from one shared line 2.5 times.** That is the floor. It includes the benchmark's own look at its table of functions.
Each further miss in a row costs about 0.2 us, and a walk to another small page 0.2 to 0.4 more.

## What a grab of one page touches

| By the disassembly and the layout | Before | Now |
|---|---|---|
| Lines of code; pages of code | about 20; 1 | about 15; 1, which the grab of several pages shares |
| Pages of data, beside the stack and the caller's handle | 5: the client, the cache, the ring, the key, the word | 1 huge page, or 2 small ones |
| Misses in a row | 5: the client, the choice, the head, the cell, the word. The hint overlapped only their walks. | 2: the hint and the choice, and then the head and the cell |
| Calls into libc in a grab of several pages | 2, for `pthread_setcancelstate` | none |

A server from number 32 on lies in one more small page. A reserve of over about 8,000 pages may be in a ring outside the huge page.

## The changes

1. **A cell has the handle's serial number.** The background thread renews the page's word anyway, so it also computes the number, and pushes it as the page's *tag*. A cell has 12 bytes in place of 8. A fast grab reads neither the key nor the word, and a grab of several pages makes its handles in one pass.
   C's pointer is to the reserves themselves. The hint moved into the cache, so Rust has it too, and it covers the lines of the next 32 cells.
2. **The cache's state and the small rings lie in one huge page.** A ring used to keep the size of its largest burst. Now a reserve goes back to a smaller ring once half of that would do.
3. **The fast grabs share one page of code.** The grab of one page had come to straddle two.
4. **The hint also names the server,** which in a wide pool lies behind one more pointer. It stops doing so once threads race, since they would take that line from each other.

The handles are as safe as before: the same number is computed from the same word and key, only sooner. One thing is new. A grab of several pages copies good handles into the caller's array before its CAS, so if it then fails, it wipes the array. `copies.rs` has that rule and its tests.

| `single`: median, us; missed, % | Run 1 | 2 | 3 |
|---|---|---|---|
| Before | 2.30; 1.35 | 1.15; 0.79 | 1.22; 0.82 |
| Change 1 | 1.92; 1.32 | 0.96; 0.86 | 1.02; 0.87 |
| All, without a huge page | 1.98; 1.28 | 0.99; 0.72 | 1.02; 0.71 |
| **All** | **1.73; 1.17** | **0.93; 0.68** | **0.93; 0.63** |
| Shape 1, the floor | 1.22; 0.76 | 0.70; 0.55 | 0.70; 0.53 |

"All" includes [1421](1421-a-fast-grab-moves-on.md). The p99 is under 12 us exactly when fewer than 1% miss, which the first run did not reach.

| `tidewell`: a woken thread's first grab; the p99 of all grabs, us | Run 1 | 2 | 3 |
|---|---|---|---|
| Before | 3.71; 2.17 | 3.46; 1.92 | 3.58; 1.85 |
| Change 1 | 2.81; 1.41 | 2.56; 1.22 | 2.69; 1.15 |
| Changes 1 and 2 | 2.17; 1.41 | 1.98; 1.22 | 1.98; 1.15 |

Change 3 showed no gain by itself, in one run. **The gain of change 4 is not proved.** On 64 and 96 servers the median went from 0.90, 1.09 and 0.83 us to 0.96, 0.99 and 0.80. It is kept for wide pools on colder machines, and should go if it gains nothing there.

## The result

The new libraries above were incremental builds. These are two fleets side by side, on fresh seeds, and both libraries are ordinary release builds.

| | Before | Now |
|---|---|---|
| `single`: median, us | 1.54, 0.96, 1.28 | 1.09, 0.77, 0.96 |
| missed, % | 1.20, 0.72, 1.02 | 0.89, 0.47, 0.71 |
| p99, us | 27, 4.6, 15 | 5.4, 3.1, 4.4 |
| `tidewell`: missed, % | 0.041, 0.041, 0.037 | 0.024, 0.023, 0.021 |
| a woken thread's first grab, us | 3.5, 3.5, 3.7 | 1.9, 1.9, 2.0 |
| the background's cores | 0.169, 0.166, 0.165 | 0.166, 0.170, 0.166 |
| `large`: median, us | 39, 39 | 16, 16 |
| missed, of about 1,000 grabs | 0, 0 | 1, 0 |

One client of `flat-out` reached 7.8 and 9.1 M pages/s with an incremental build, in turn with 7.6 and 7.3 before.

## What it costs

- Each of a process's first two open clients has 2 MiB resident from `connect` on. That page holds the cache and up to 1.9 MiB of rings, which were on the heap. Later clients, and kernels without huge pages, use small pages.
- Rings are half as large again, also for Rust, which has no use for tags.
- With both, the largest client of a fleet mostly had 1.5 to 6 MiB more, of about 50.

Nothing was timed through Rust after these changes.

## Wrong guesses

- We expected walks of the page tables to be nearly all of the time. Misses in a row within one page cost as much, as shape 2 shows.
- We expected a huge page for the rings alone to do. Shapes 11 and 12 gain under half of what shape 10 does.
- The background seemed to take up to 11% more. That came from our incremental builds.
- We expected these changes to lower `tidewell`'s misses. They did not, and [1421](1421-a-fast-grab-moves-on.md) says what did.
- Copies of the next cells beside the head need no huge page, but they need a second hand-off between threads. They beat shape 10 only if a grab asks for every server's head, which would cost threads that run at the same time. We built them only as shapes 6 and 9.

## What stands in the way

Of the 1.73 us in the first run, 1.22 are the floor. In that run the floor itself missed 0.76%, which leaves little room under 1%. The rest is the second miss, and our longer code.

## What an independent test found

About 680 million pages passed through a program that was compiled against 80dc559a's header, with stalled threads, faults and forged handles. None had two holders.
But after 40 clients had opened and closed, the process kept 75 MB in place of 29. The huge page came from `malloc`, and freeing it raised glibc's thresholds for the whole heap. It is now mapped directly.
