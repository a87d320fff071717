# A flipped bit in a parcel was read as data

**Found by** an independent test of the connectors. One flipped bit in a server's memory gave wrong rows in Spark and in Dask. A drain or a repair copied such bytes too.

**Cause.** A part's checksum covered its list of pages, and nothing covered the pages.

**Fix.** A part now has a CRC-32 of each page. The writer takes it from the caller's bytes. `Group::seal` has only pages, so it reads them once, and misses damage from before the seal.
All reads of all bindings pass through `Manifest`, which reads whole pages and checks them after the slots' words, since a freed page fails too. Pages that fail are read again from the twin, so a pair survives damage to different pages of both copies.
The mover checks each page that it copies, and takes a bad one from the twin. With no sound copy it leaves the part where it is, and the leader's log names the group. Streams had checksums already.

| Where the checksums could lie | Verdict |
|---|---|
| In the 100 bytes that a full body has left | Each would cover 64 KiB, and a small read would fetch all of that. |
| In one more page for each part | `seal` would need a grab, and could fail in a full pool. |
| **In the body, with 128 pages a part** | Twice the slots, and a root for a parcel of over 512 KiB. |

A flag tells such parts from those of formats 7 and 11, which are read unchecked. The simulator's parcels are of that old kind.

A damaged copy was at first [never restored](bug-damaged-copy-was-never-restored.md).

**Cost.** A table of a fixed size holds half as many large parcels, and a third as many of 1 MiB. One that grows spends a page on each further part.
These are microseconds for one C client and one node, on loopback and four cores of a busy machine. Each is the range of three alternating runs' medians of 41 calls.

| Parcel | Put, before | After | Open and read, before | After |
|---|---|---|---|---|
| 4 KiB | 399 to 412 | 346 to 437 | 178 to 218 | 188 to 207 |
| 1 MiB | 608 to 679 | 670 to 778 | 443 to 464 | 581 to 644 |
| 16 MiB | 5,888 to 6,384 | 7,407 to 7,750 | 4,504 to 5,232 | 6,005 to 6,089 |

A read of 100 bytes from an open parcel of 1 MiB took 84 to 87, and now takes 96 to 101.

**Tests.** `damaged_pages` among the command's tests, with the planted bugs `damaged-page-is-read` and `damaged-page-is-moved`.
