# 671. Where the time of a read goes

**Status:** stands, and the target is still missed. It follows [134](134-reads-of-256-kib.md) and [592](592-polling-does-not-close-the-gap.md).

## The profile

We traced every system call of `keelring-lab data --cases 256KiB-x8`, on 32 quiet cores. These are the mean microseconds for one read. The trace itself adds about 1 us to each step.

| Step | Plain sockets | Keelring | Why |
|---|---|---|---|
| The caller prepares its request | 6 | 14 | 64 extents, and each page's written length |
| It sends that | 22 | 31 | It interrupts another core in 0.94 of its reads, against 0.45. |
| The server has woken, and begins its reply | 4 | 27 | Two receives, and 15 us for the page tables of 64 scattered pages |
| The server's send | 100 | 143 | [Pacing](#the-kernel-paced-our-reads) |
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

## Python

[`times.py`](671/times.py) does what [`times.c`](592/times.c) does. These are the medians of one thread in us, in three turns against `keelring up` on that machine.

| | Write | Read into a buffer | Read into new `bytes` |
|---|---|---|---|
| C, 4 KiB | 101, 120, 88 | 113, 118, 104 | |
| Python, 4 KiB | 127, 125, 110 | 130, 121, 110 | 125, 104, 115 |
| C, 256 KiB | 115, 139, 116 | 160, 245, 156 | |
| Python, 256 KiB | 165, 113, 131 | 167, 190, 233 | 176, 154, 207 |

Python adds 10 to 20 us on average, which is less than the runs differ by.
