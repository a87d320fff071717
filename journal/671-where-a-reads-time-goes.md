# 671. Where the time of a read goes

**Status:** stands, and the target is still missed. It follows [134](134-reads-of-256-kib.md) and [592](592-polling-does-not-close-the-gap.md).

## The profile

We traced every system call of `keelring-lab data --cases 256KiB-x8`, on 32 quiet cores. These are the mean microseconds for one read. The trace itself adds about 1 us to each step.

| Step | Plain sockets | Keelring | Why |
|---|---|---|---|
| The caller prepares its request | 6 | 14 | 64 extents, and each page's written length |
| It sends that | 22 | 31 | It interrupts another core in 0.94 of its reads, against 0.45. |
| The server has woken, and begins its reply | 4 | 27 | Two receives, and 15 us for the page tables of 64 scattered pages |
| The server's send | 100 | 143 | Partly [pacing](#the-kernel-paced-our-reads) |
| The caller's system calls for the reply, as a count | 1.7 | 4.7 | It polls before each receive. |

Neither side copies a byte outside the kernel, and the check behind a read is 256 bytes of the same reply.

[`sends.c`](671/sends.c) times the send alone. Contiguous pages take 39 us, scattered pages 58, and scattered pages with the node's prefetch 46. Prefetching more lines gave 47 to 54, and four calls 61.
So scattering costs about 7 us, which no allocator of aged pages can avoid without huge pages. A read of 4 KiB also waits for the modelled NIC's 3 us, which plain sockets do not.

## The kernel paced our reads

Our writes beat plain sockets and our reads lost, although the two are mirror images. These machines use BBR, and a count of its timers showed why.
Plain sockets set 0.8 timers for each *write* and none for a read, since their connections are new in each round, and a server's side probably never leaves BBR's start-up. Our channels last, and set up to 0.8 for each *read*.
A timer costs [8 to 10 us](670-an-errand-wakes-nobody.md), and holds a packet back.

Loopback has no link to pace. So a node that listens there, and a channel that connects there, now choose Reno. The benchmark's plain sockets do the same. Connections between machines are unchanged, and gain nothing.
These are our reads in GB/s, in three turns on four busy cores, with a preloaded library on the node's side.

| | `256KiB-x1` | `256KiB-x8` | `8MiB-x8` |
|---|---|---|---|
| BBR | 1.1, 1.3, 1.1 | 6.6, 6.8, 6.1 | 7.0, 7.4, 7.0 |
| Reno, chosen after the `accept` | 1.9, 1.3, 1.6 | 8.0, 6.9, 8.3 | 9.8, 8.9, 9.2 |
| **Reno, chosen before the `listen`** | 2.0, 1.1, 1.8 | 9.1, 7.7, 8.9 | 10.3, 9.3, 8.9 |

Entry 134 had ruled the congestion control out, and so did our own first program. Both used new connections.

`scripts/sort-bench` gives Valkey Reno too, at both ends. memcached has it only at the client's. Spark's and Dask's own shuffles do not, which would favour us on one machine that uses BBR.
Redis as the allocator needs none. In a slice of `tidewell` with 64 clients, BBR set no timer at all, for Redis or for us. These are its cores in two turns, with BBR and then with Reno.

| | Servers | Background |
|---|---|---|
| Redis | 0.18, 0.18; 0.20, 0.17 | 0.13, 0.13; 0.13, 0.12 |
| Keelring | 0.13, 0.15; 0.15, 0.15 | 0.21, 0.24; 0.23, 0.25 |

## Two designs that lost

These are shares of plain sockets, still with BBR, each the median of five rounds of 0.1 s on that machine. `--apart` is new: it keeps servers and callers on separate cores, as two machines would.

| Reads | `4KiB-x1` | `4KiB-x16` | `256KiB-x1` | `256KiB-x8` |
|---|---|---|---|---|
| One line of each page is prefetched | 1.01 | 1.02 | 0.58 | 0.55 |
| The same, apart | 0.85 | 0.90 | 0.83 | 0.54 |
| [1. A small read is prefetched whole](671/prefetch.patch) | 0.99 | 0.98 | 0.50 | 0.55 |
| The same, apart | 0.82 | 0.89 | 0.91 | 0.56 |
| [2. Each thread prefers a channel of its own](671/own-channel.patch) | 1.06 | 1.00 | 0.68 | 0.53 |
| The same, with 16 channels and a node's thread for each | 0.98 | 1.33 | 0.59 | 0.59 |

All rows had one harmful part of the first patch. It looked each page up right after its prefetch, so the walks of the page tables no longer overlapped, which cost 7 us. Sizing the caller's vectors ahead gained nothing.
The last row gains where a server's thread can settle on its caller's core, which only loopback allows.

## In turn with 325c1a76

These are three turns of `keelring-lab data --rounds 3 --seconds 0.15` on 32 cores, whose host was not quiet. Each commit is a share of its own plain sockets, and f8412d80's have Reno.

| Case | Reads, 325c1a76 | Reads, f8412d80 | The same, apart | Writes, 325c1a76 | Writes, f8412d80 |
|---|---|---|---|---|---|
| `4KiB-x1` | 0.99, 0.85, 0.68 | 1.12, 1.13, 0.79 | 0.96, 0.79, 1.10 | 1.83, 1.98, 1.95 | 1.91, 2.25, 1.74 |
| `4KiB-x16` | 1.02, 0.75, 0.67 | 0.90, 1.28, 0.84 | 1.00, 0.84, 0.81 | 1.09, 0.86, 1.22 | 1.12, 1.23, 1.06 |
| `4KiB-x1-depth64` | 2.27, 2.57, 2.03 | 2.10, 3.26, 1.68 | | 3.01, 3.26, 3.90 | 3.89, 4.49, 2.77 |
| `256KiB-x1` | 0.59, 0.48, 0.66 | 0.67, 0.57, 0.62 | 0.85, 0.74, 0.75 | 1.17, 1.38, 1.22 | 1.43, 1.30, 1.34 |
| `256KiB-x8` | 0.58, 0.65, 0.73 | 0.72, 0.58, 0.70 | 0.56, 0.69, 0.70 | 1.00, 1.10, 1.48 | 0.89, 0.69, 0.97 |
| `8MiB-x8` | 0.90, 0.90, 1.34 | 0.81, 0.81, 0.82 | | 1.08, 1.09, 1.36 | 0.97, 0.95, 0.95 |
| `4KiB-x1-beside-bulk` | 1.28, 1.35, 1.30 | 1.57, 1.32, 1.13 | | 2.08, 2.13, 2.10 | 1.96, 2.33, 2.14 |

Reads of 8 MiB rose from 9.1-9.5 GB/s to 11.0-11.2, and writes from 10.8-11.8 to 12.9-13.4. Plain sockets gained more, so our share fell.
**At 256 KiB, the gain on four cores did not carry over.** Reads stayed at 0.8 to 1.0 GB/s from one thread, and 5.3 to 6.5 from eight. So pacing was not the main cause on this machine, and the server's longer send is unexplained.

## Python

[`times.py`](671/times.py) does what [`times.c`](592/times.c) does. These are the medians of one thread in us, in three turns against `keelring up` on that machine.

| | Write | Read into a buffer | Read into new `bytes` |
|---|---|---|---|
| C, 4 KiB | 101, 120, 88 | 113, 118, 104 | |
| Python, 4 KiB | 127, 125, 110 | 130, 121, 110 | 125, 104, 115 |
| C, 256 KiB | 115, 139, 116 | 160, 245, 156 | |
| Python, 256 KiB | 165, 113, 131 | 167, 190, 233 | 176, 154, 207 |

Python adds 10 to 20 us on average, which is less than the runs differ by.
