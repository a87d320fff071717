# The second look travels behind the pages

**Status:** adopted in e989f56. The loser, which waited for the pages first, is in 4e0e9ee.

## The problem

A reader of a parcel must look at the parcel's slots again *after* it has read the pages. The target was that a read of 1 MiB or more takes at most 10% longer than a read of one's own pages.
The first version waited for the pages, and then made a second round trip. The benchmark showed 38% at 1 MiB. At 64 KiB the extra time was about the same, 60 to 70 us, so the cost was that round trip and no work for each byte.

## The options

All figures are from `keelring-lab parcels`, on four servers of 256 GiB. It reads the same bytes in three ways, in a random order, and compares the medians. **The machine was shared**: it has 32 cores, and its load average was between 23
and 51. The differences at 8 MiB and above are within its noise.

| Option | Open parcel, 1 MiB | 8 MiB | 64 MiB | By reference alone, 1 MiB |
|---|---|---|---|---|
| Wait for the pages, then look (4e0e9ee; one run) | +38% | -13% | +10% | +76% |
| **Send the look right behind the pages** (e989f56; four runs) | +7%, +6%, +11%, +6% | -8%, -13%, -5%, -2% | -3%, -2%, -2%, +2% | +33%, +40%, +40%, +28% |
| The same code on the stand-in for a NIC, where it waits (one run, small servers) | +10% | -5% | +1% | +17% |
| A checksum of the contents in place of the look | not built | | | |
| A grace period before freed pages are used again | not built | | | |

A checksum costs time for each byte, and sealing would have to read pages that the caller wrote. A grace period would make a right answer depend on clocks.

## The choice

The TCP node copies a whole reply to its socket before it receives the channel's next request. So a second list on the same channel runs after the first. A channel now says whether it keeps that order, and the conformance suite
holds it to its word. A transfer can have one fence. On an ordered channel the list behind the fence leaves at once. On any other, such as an RDMA queue pair, that list waits for the earlier completions. The order is needed only within one server,
because a part's slot and its pages are on the same server.

The node also had to read each word of the second look atomically. It did that only for a list of one word, and now does it for any list of single words.

**An open parcel meets the target in three runs of four. A read by reference alone misses it at 1 MiB**, and meets it at 8 MiB. That read must first fetch the list of pages, and nothing can hide that round trip.

## Sealing and freeing

The pool holds 100,096 parcels of one page. Each of 64 processes has two threads, which put a parcel and free another with one call each. A put includes the grab and the write.

| Offered a second | Sealed and freed a second | Put, p50 / p99 | Free, p50 / p99 | List all | Close the group |
|---|---|---|---|---|---|
| 20,000 (`--seconds 5`, three runs) | 19,951; 19,936; 19,929 | 0.7 to 0.9 ms / 2.0 to 6.2 ms | 0.6 to 0.7 ms / 1.6 to 3.5 ms | 0.14 to 0.25 s | 0.9 to 1.1 s |
| no limit (`--per-s 1e6 --seconds 3`, one run) | 22,607 | 2.8 ms / 15 ms | 1.2 ms / 9.9 ms | 0.18 s | 0.7 s |

The fleet keeps to its schedule at 20,000 a second. The rate is a little lower than that because the time is counted to the slowest thread's last call. There is little room above it on this shared machine. A parcel costs 10 atomics
from its seal to its free, so 20,000 a second use 2.5% of the four NICs' atomics.
