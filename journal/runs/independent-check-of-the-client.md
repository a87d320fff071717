# The independent check of the client

Somebody who had read the documents and the public API, and none of the allocator's code, checked a6bb2ad and 3597da7.
The check was repeated at **ea7a432**, after the last fixes. It found two faults. One is fixed, and the other is now a documented limit.

    scripts/outsider small
    scripts/outsider small --acts storm,storm --seed 4
    scripts/outsider small --acts brief --plant
    target/release/keelring-outsider changes --seed 1      # three minutes; the script above builds it

## What was checked

[The first checker](independent-check.md) judges promises 1 to 5. The new program, `keelring-outsider changes`, judges these:

- A read gives the bytes that were last written, by every form of transfer, also after a write that timed out.
- A parcel gives exactly its sealed bytes or an error. It outlives its writer, and cannot be read once it is freed.
- An evicted client succeeds in no grab, read or write. A limit and a drain bind within 1.5 s.
- Adding, draining and removing a server, and changing the key, cost no lease and no parcel.
- A member that comes back with an old or empty region answers nothing until it is formatted.
- No page has two holders, and at the end a fresh client drains exactly the pool.

It runs twelve clients of three threads on up to five servers. Clients are killed, paused and cut off. Nodes are killed, paused,
wiped, restored from an old copy and removed by force. Wardens and commands are killed. Each run also falsifies its own record, and ten checks must notice.

RDMA, C, Python, streams, the limits of groups, the exact time at which a group's pages come back, and larger fleets were not checked.

## The runs

| Commit | Runs | Result |
|---|---|---|
| a6bb2ad | The first checker ran the three commands above. | All were clean. |
| a6bb2ad | The new one ran seeds 1 to 7, with 6 and 7 on two cores, and after a correction seeds 4 and 8. | The first run of seed 4 failed, and the others were clean. |
| 3597da7 | It ran seeds 9 to 11, now also with an eviction during an outage and a nearly dry pool. | All were clean. |
| ea7a432 | The first checker ran its three commands, with 255 faults and 4.6 million pages grabbed. | All were clean. |
| ea7a432 | The new one ran seeds 1 and 4, and recorded 2.6 million calls. The earlier runs had recorded 12.4 million. | Both were clean. |

The failure of seed 4 was the test's. It froze a client that had not yet connected, so `evict` found no seat, and the script stopped before
it had added the fifth server. The test now waits for the client, and somebody else has [reviewed that change](review-of-changed-tests.md).

A separate trial made 16 changes of the settings at once, and others during disjoint outages. No change was lost.

## The findings

Short programs, which are not in the repository, found both.

1. **A server that was removed by force can come back and lose confirmed data. This still happens at ea7a432.** Kill a node, drain its server,
   and run `keelring server remove --force`. Start the node on its old region with `--listen`. Freeze the other nodes for 8 s, and start a client with the older pool file.
   That client wrote 2,000 pages and sealed 30 parcels there, and lost them all when the other nodes woke. It got errors, and never wrong bytes.
   Once, with no node frozen and the number in use again, such a client's first grab gave `LeaseLost`. [The promises](../../docs/promises.md#what-can-lose-data) now state this limit, and the command prints the remedy.
2. **A parcel on a removed server was `Busy` and never `Gone`.** Reading or freeing it still gave `Busy(Unreachable)` 18 s after an ordinary or a forced removal.
   This was fixed in aec54b7. At ea7a432 the read gives `Gone`, and the free succeeds.
