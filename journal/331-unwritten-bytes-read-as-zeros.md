# Unwritten bytes read as zeros

**Status:** adopted, in `client/transfer/unwritten.rs`, which has the rules.

## The problem

One client wrote a stream and closed it. Another grabbed pages and read them, and found the first one's rows in 78% of them.

## Options

Only the last was built.

| Option | Objection |
|---|---|
| Clear a page at its return or its grab | At 25 M pages a second that is 100 GB/s, and a crashed client clears nothing. |
| One bit for each page, and pad every first write | A header of 64 bytes, or a small parcel, sends 4 KiB. |
| Remember every written range, and never pad | Up to 512 bytes for each page, which workers would have to allocate. |
| **Remember how far the page is written, and pad only at a gap** | Writes beyond that length must exclude each other. |

With the length alone, a hundred queued appends to a page need a round trip each. So a write that must wait marks the
[cell](330-a-handle-carries-its-position.md), and the next one pads the whole page.

A read is not shortened to the written bytes. It must reach the server anyway, to prove the lease.

## Traps

Each has a planted bug, in the simulator's `zeros` scenes.

- A job that is cut short, because another server has failed, ends without an error of its own. It must not count as written.
- A read that fails may already have put the last holder's bytes in its buffer. So may one that is cut short, which only [a review](runs/review-of-the-wardens-and-unwritten-bytes.md) found.
- A worker may stall until its cell belongs to the next lease. So a cell has its lease's serial number.

Without the keep-alive, a failed write's padding can land late, as its own bytes can.

## Figures

    cargo bench -p keelring-ffi --bench fresh

Median microseconds of one run over TCP, on a busy machine. Fresh and written pages took turns. Between runs, times drifted
twofold, so only the differences compare. The last column is the same difference at 2acfcf6b, where it is all due to cold memory.

| Transfer | Fresh | Written | Difference | Difference before |
|---|---|---|---|---|
| Write a page | 159 | 139 | 20 | 26 |
| Write 64 bytes at 0 | 134 | 122 | 12 | 16 |
| Write 64 bytes at 2,000 | 131 | 113 | 18 | 11 |
| Write 64 pages | 293 | 278 | 16 | 22 |
| Write 64 bytes at 0, to 64 pages | 172 | 180 | -8 | -12 |
| Write 64 bytes at 2,000, to 64 pages | 323 | 190 | **133** | -14 |
| Read 64 pages | 313 | 292 | 21 | 13 |

So only a gap clearly costs anything, and then about as much as a whole page.

We had not foreseen that benchmarks seal huge parcels of unwritten pages, to keep regions sparse. Those now take real memory.
