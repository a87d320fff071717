# 473. A TCP node can take its memory up front

**Status.** Stands.

## The problem

A TCP node's region is sparse. The first write of a page asks the kernel for it, with one system call for each page, and the kernel clears it.

## The choice

`keelring memnode --populate` gives the whole region its memory and its page tables before the node listens, with a thread for each core. An RDMA node already did that.

These are medians of 2,000 writes of 64 scattered pages, in a region of 1 GiB. The two kinds of node ran in turn, three times, on a busy machine.

| | First write, us | Later write, us | Ratio |
|---|---|---|---|
| Sparse | 419, 398, 432 | 88, 90, 106 | 4.8, 4.4, 4.1 |
| `--populate` | 118, 109, 123 | 109, 106, 105 | 1.09, 1.02, 1.17 |

It is not the default. The benchmarks and `keelring up` rely on regions that are larger than the machine's memory. A node that populates must also map every page again when it restarts, which lengthens that outage.
Populating in the background would avoid the second cost. We did not build that.

## Why reads are slower than plain sockets is still partly unknown

| Reads, as a share of plain sockets | `4KiB-x16` | `256KiB-x1` | `256KiB-x8` |
|---|---|---|---|
| Three busy cores, one run | 0.40 | 1.10 | |
| 32 quiet cores | 0.81 to 0.87 | 0.63 to 0.70 | 0.60 to 0.78 |
| With 16 threads of each kind in a node | 0.79 to 0.91 | 0.60 to 0.70 | 0.62 to 0.64 |
| And with 16 channels | 0.82 to 0.87 | 0.57 to 0.74 | 0.73 to 0.74 |

- **The figure of 0.4 belongs to machines with few, busy cores.** On 32 quiet cores the gap is a fifth.
- **The node's threads are not the bound,** which was our first guess. The limit of four bulk channels may cost eight threads a tenth, which is within the runs' range.
- **Nor is the scattering of pages.** One `writev` of 256 KiB takes 45 us from consecutive pages, and 69 us from scattered ones. Prefetching each page's first line, as the node does, brings that to 49 us. Prefetching every line, or gathering into a buffer, gains nothing more.
- A trace shows about 10 us on the node between its wake-up and its send: two reads of the request's head, and a look at each page.
