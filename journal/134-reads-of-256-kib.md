# Reads of 256 KiB still miss their goal

**Status:** open. The goal is 0.85 of plain sockets.

    keelring-lab data --systems keelring,sockets --rounds 3 --seconds 0.4 --cases 256KiB-x1,256KiB-x8

| Share of plain sockets | a41b433 | Now |
|---|---|---|
| One thread, quiet machine | 0.62, 0.53, 0.64 | 0.55, 0.65, 0.62 |
| Eight threads, quiet machine | 0.67, 0.71, 0.70 | 0.64, 0.69, 0.71 |

[`reads.c`](runs/links/reads.c) adds our differences to plain sockets, one at a time.

- **Where no core is idle, scattered pages are the cost.** The kernel's copy seems to stop at each page for a miss of the TLB. The node now prefetches one line of each page (16e3475).
  With everything on one core, that raised the share from 0.54 and 0.63 to 0.84 and 0.75. Prefetching every byte, gathering in a buffer and splicing all did worse.
- **On a quiet machine, that gains nothing.** There, plain sockets in `reads.c` reach 1.1 to 1.4 GB/s, and Keelring 1.0 to 1.2. Neither scattering, epoll, poll, the congestion control
  nor the receive buffer changes that. A client that never sleeps reaches 1.6 GB/s, so waking an idle core is part of the cost.
- **The lab's plain sockets reach 1.7 to 2.1 GB/s there, and we do not know why they beat those of `reads.c`.** The lab's servers are processes, and those of `reads.c` are threads. Try that next.

The other cases of `data` moved within their spread, but for reads of 4 KiB from one thread: 46, 62 and 70 MB/s, against 63, 59 and 72 at a41b433.
