# Many puts in one call, and no copy under the GIL

**Problem.** Each small put paid for its own round trips. A large read cleared its new `bytes` while it held the GIL, and `read_parcels` copied them under it too.

`Group::put_many` copies up to 1 MiB of small parcels into one chunk, each from the start of a page. It writes that chunk as a put would, and starts all the seals together. The drivers already gather waiting seals into one commit, so the protocol is unchanged.
Writing from each caller's buffer would save the copy, but would need a second form of the store's retries. Packing several parcels into a page would need a new layout. Neither was built.

Reads now go into `bytes` that were never cleared. Nobody sees such an object unless the read has filled it.

[`bench.py`](602/bench.py) ran the wheels from before and after in turn, three times each. The client, four nodes and the warden shared three cores of a busy virtual machine, over loopback. Cells are each run's median, in ms.

| | Before | After |
|---|---|---|
| 256 puts of 4 KiB, one by one | 137, 116, 125 | 71, 85, 86 |
| The same with `put_many` | | 5.1, 5.6, 8.2 |
| `read_parcel` of 64 MiB | 53, 67, 63 | 45, 58, 54 |
| Another thread's longest stall meanwhile | 35, 35, 39 | 0.8, 1.4, 0.8 |
| `read_parcels` of 64 MiB | 92, 107, 106 | 48, 45, 59 |
| Another thread's longest stall meanwhile | 45, 50, 52 | 0.7, 1.4, 1.1 |

The first row's gain is not from this change: the later wheel also has a put's shorter round trips. By itself, `put_many` is 10 to 15 times as quick as single puts.
