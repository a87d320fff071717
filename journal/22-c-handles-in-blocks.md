# C handles are recorded in blocks that a thread takes whole

**Status:** superseded by [decision 75](75-two-bits-for-a-handle.md). This entry describes the table at `f0d1979`.

## The problem

A Rust `Page` is 8 bytes and cannot be copied, so the client keeps no record of which
pages workers have. C copies anything. A second return would put a page in the ring twice, and the
allocator could not tell. So the C library must record every grab, without a lock, and the goal was that
this adds at most 20% to a grab of about 50 ns.

## The options

These were weighed on paper. Only the last was built.

| Option | Why not |
|---|---|
| A bit for each page in the pool | 32 MiB in every client of the full-size pool. And once the same client has grabbed the page again, the old handle is good again. |
| A hash table from page to serial number | A random cache miss and an atomic in every grab, and resizing without a lock. |
| A pointer to a heap cell | A stale or made-up handle cannot be checked without following it. |
| A slab with a free list for each thread | It never shrinks, and each entry must remember its last serial number. |
| **Blocks that a thread takes whole and fills in order** | Chosen. |

## The choice

A handle names its entry and a serial number. The serial number is the count of the block's visits, so a
grab is two plain stores to the next vacant entry, and an empty block can go back to the kernel without
reviving old handles. The block stays mapped, and reads as vacant.

**A return against a write.** Checking the handle and then writing is not enough: the page may be returned
and grabbed in between. A transfer pins its entries and a return seizes them, by a CAS on one word. Waiting
would let a stalled writer hold up the returner, so the loser gets `KEELRING_IN_USE`. With the pin ignored,
`a_write_that_races_a_return_never_reaches_the_next_holder` fails, and with a constant serial number so
does the test of a reused entry.

**Batches** are checked whole, then seized one by one and restored if one refuses. So two overlapping
returns may both be refused, but never both succeed.

**Dead leases.** Callers need not return those handles, so the call that reports the loss walks the table.
The handle carries its lease, so it keeps its error code after its entry has gone.

## Wrong guesses

We expected the stores to hide behind the next grab, and the table's misses to be the
cost. But `perf` showed nearly half of `keelring_grab` on one load, which read back two 4-byte stores of an
`io::Result` as one word. And we did not expect a return to cost 150 to 450 ns against Rust's 27. Rust's
never looks the page up, while C's waits for a random entry, which is cold on this machine.

## The cost of a grab: the goal is met only in part

`cargo bench -p keelring-ffi`, on a shared machine with a load average of 20 to 230 on 32 cores. The sides
alternate every 256 grabs, and the figure is C's median turn over Rust's. It leaves out refills, which
would cost both the same. Through the shared library:

| | 1 thread, 4,000 held | 1, 400,000 | 4, 4,000 | 4, 400,000 |
|---|---|---|---|---|
| First version (81f6028) | 1.42 | 1.69 | 1.40 | 1.51 |
| Inlined | 1.34 | 1.60 | 1.34 | 1.47 |
| Prefetch in each grab | 1.29 | 1.46 | 1.28 | 1.35 |
| Result in registers | 1.21 | 1.32 | 1.19 | 1.32 |
| Prefetch once a row instead | 1.29 | 1.54 | 1.28 | 1.33 |
| One thread-local in the Rust grab, which fell from 69 to 59 ns (2c58e27) | 1.25 | 1.38 | 1.24 | 1.29 |
| The same, later | 1.32 | 1.44 | 1.23 | 1.25 |
| Not kept: `prefetchw` | 1.23 | 1.42 | 1.21 | 1.32 |
| Not kept: prefetch four rows ahead | 1.19 | 1.43 | 1.24 | 1.32 |
| Not kept: take only blocks that are 3/4 vacant | 1.25 | 1.85 | 1.22 | 1.26 |
| No record at all, for the floor | 1.09 | 1.11 | 1.10 | 1.10 |
| **Shipped** (439c629), three runs | 1.13 1.18 1.24 | 1.42 1.29 1.29 | 1.20 1.23 1.21 | 1.25 1.29 1.27 |
| **Shipped, linked statically** | 1.11 1.15 1.16 | 1.35 1.24 1.23 | 1.15 1.16 1.14 | 1.18 1.22 1.20 |

So it is within 20% when linked statically with a small table, and otherwise at the line or over it: 5 to
21 ns a grab. Runs differ by up to 0.13, so the prefetch variants cannot be told apart. Half of the
allowance goes on crossing into a shared library at all. A batch of 64 is 2.5 to 2.9 times Rust's, since
Rust pops it with one CAS and C still records each page.

**Not done.** A C caller spends 36 to 52 bytes for each page held, handle included, against Rust's 8.
