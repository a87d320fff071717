# A test of the core at 8cd8b78

An independent tester checked pages, leases, parcels and groups at commit 8cd8b781. Every node, warden and client was its own process, and the clients used the C library over TCP.
Relays delayed, narrowed and cut the links. The four cores were busy throughout. A distance below is a round trip, and the causes come from reading the code.

## What was found

1. **A member of over 64 groups lost most of them to a train of pauses,** although it ran for longer than a round trip in between, and kept its lease. From 50 ms away, with pauses of 1.75 s, 136 of 200 groups went in three of three runs.
   The member took its own pauses for a narrow link, and so renewed only 64 groups at a time. With 64 groups nothing was lost. The library of 688eb8f1 kept 200 groups, but lost most of 600.
   The same pauses raised a keep time of 4 s to as much as 141 s, so the pages came back that much later.
   The library of 40ecb6f7 kept every group in all six cases. Its keep times still grew to between 9 and 12 s.
2. **A client's own transfers cost it its leases, without any fault.** It had the option `channels` at 24, and 48 or 96 threads wrote to four servers over one link of 1 Mbit/s. That happened in three of three runs, and with the default channels in none of six.
   Nothing bounds the channels on a narrow link, so a renewal waits behind a packet of each. With the default channels and 130 groups or more, such a load cost parcels in 5 of 37 runs, and a lease in one more. The five had 300 to 500 groups.
3. **A train of pauses also costs groups if their renewal takes longer than one run.** With 1,000 groups on 1 Mbit/s, pauses of 1.75 s and runs of 0.3 s, all the groups went and the lease stayed. The libraries of 688eb8f1 and 40ecb6f7 did the same.
   The longer keep time comes only after two slow turns have ended. A trial build that gives it beforehand held in five of five runs.

On 125 kbit/s, 700 groups were lost in three of three runs when the link's rate was halved every second on the way there. The documents allow that for a link that narrows suddenly.

## The check by history

Each of the ten scenarios ran once, with the seeds 881101 to 881110, and 5.4 million events were judged. No page or parcel was lost, doubled or corrupted, and eight runs were clean.
In `storm` and `transfers`, eight calls on held pages were refused over a second after their server had come back. Each time the client was cut off from both other servers, which is the known wait for silent witnesses. The longer wait lasted about 2.4 s.

Three further runs used writers, open parcels and reads of many parcels, with restarts, wipes, distant clients and a full pool. They showed no wrong byte and no incomplete list. In the run with wipes, six reads got `Unusable`, which was not traced.

## What was not tried

RDMA, restored machines, streams, the full size, and the late single return. The narrow links were relays, because the kernel could not shape traffic, so TCP's behaviour under lost packets played no part.
By reading, a watcher on a narrow link may never write its count into the words of more than a few hundred groups, which could make them late after that watcher's restart. That was not run.
