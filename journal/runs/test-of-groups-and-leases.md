# A test of groups and leases under faults

An independent tester tried to make the commit `ea04bdd8` lose data or answer wrongly. Every node, warden and client was its own process, and the clients used the unchanged C library over TCP.
A relay delayed, narrowed, stalled or reset each link. The machine was busy throughout. A distance below is a round trip, and the causes come from reading the code and the logs.

## What was found

1. **A brief pause of a server can end a group within its keep time.** A server was paused for 1.1 to 1.3 s. A job joined without it and left, and the server that had the join's mark then failed. A parcel on the first server went 7 to 8 s later, although the keep time was 20 s, in seven of seven runs. The joiner gives a server up after 1 s, but a watcher whose session survives believes that the server was never away. A pause of 2 s does no harm.
2. **Two or three restarts of a node end a distant member's group.** The member was 0.5 s away, and the node lived for about 3 s each time. Its parcel went in six of six runs, although its lease survived. At 0.3 s that took six or seven lives of 1.5 s. A watcher allows for a holder's distance when it times a seat, but not when it times a group.
3. **A node that stutters evicts a distant client.** For two minutes the node was paused for 0.8 to 0.98 s at a time, and ran only briefly. A client that was 50 to 500 ms away lost its lease and its group in eight of eight runs. Its session broke, but the near warden's never did. Longer or much shorter pauses did no harm, and a near client lost nothing.
4. **A member of thousands of groups can lose them without any fault.** That happened with 9,000 groups at 0.5 s, with 6,000 on 1 Mbit/s, and with 700 on 125 kbit/s, twice each. A round of renewals takes so long that a watcher ages each word between the member's READ and its CAS. With 8,000, 4,000 and 400 groups, nothing was lost.
5. **Without a warden, a dead sealer's or freer's pages stay while a distant client has the highest seat.** At 0.35 to 0.5 s they were still sealed after 40 s, in five of five runs. Only that client searches, and a near client fences the seat that it borrows. With a warden, or with the two clients' distances swapped, the pages were back in 5 to 6 s.
6. **A train of pauses can cost a client its group or its lease.** Each pause was under 2 s, and the client ran for only 30 to 150 ms in between. A member that was 100 to 200 ms away lost its group in five of five runs, and kept its lease in four of those. A client that was 20 ms away lost its lease in two of two.

## What held

Nineteen random runs of 45 to 70 s each had four clients of four threads. They grabbed, wrote, read and returned pages, and joined, sealed, listed, opened, freed and closed, with parcels of up to 143 MiB.
In all but one run, clients were killed, paused and cut off, and in most runs nodes were also paused, restarted or wiped. Some runs had full pools, twelve seats, small tables or no keep-alive.
A checker compared the record of all calls. It found no wrong byte, no parcel that went or came back without a reason, and no list that silently lacked a parcel. Every final audit was sound.
Two early runs raised an alarm about the count of pages. The checker had used `status`, which showed its own client's reserve as held, and takes a group's count on trust. Later runs used the audit's count.

Twenty-six further runs had 120 jobs each, which left their groups and came back just within the keep time while whole servers failed. One of those runs led to the first find, and the others lost nothing.
A single restart or pause of a node cost a member at 0.5 s nothing, in over a hundred tries.

## What was not tried

RDMA, streams, restored machines, and additions and removals of servers were not tried. The time limits of promises 3 and 4 were not judged, and a page with two holders would have shown only as wrong bytes.

- In one run without a wipe, a group seemed to end 15 s late. That did not recur with fuller logs.
- A join can also miss a server that has just come back. By reading, a parcel there can then go a few seconds early if the marked server fails.
- If servers have different lease lengths, a keep time of up to the longer lease may never be recorded for the others.
