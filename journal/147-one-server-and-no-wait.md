# A parcel on one server, and a wait for a full pool that may be zero

**Status:** adopted.

## The problem

A trial of a Spark shuffle showed two gaps. Losing one server of four destroyed 24 of 60 parcels of 8 MiB, because a grab takes whatever the reserves have.
And a full pool was reported only after 1.5 s for every parcel, so a job that did not fit took 33 s in place of 14 s.

## One server

The options were compared on paper only.

| Option | Why it lost or won |
|---|---|
| Grab from all servers, and return the pages of the wrong ones | It needs no change to the policy. But it holds four times the pages, which fails in just the pool that is nearly full. |
| The driver takes batches for the caller, past the reserve | A second way to take pages would need its own rules for limits, back-offs and sweeps. |
| **A grab names its server, and the planner sees that demand** | Chosen. It is a mask in the grab, and one rule in the planner. |

Such a grab takes pages as they come. The policy's rules for gathering a large grab count all reserves together, and so do not apply.
A chunk that finds its server full returns what it has, and tries the next server.

The server is chosen at random. Taking the server of the thread's last grab would have been cheaper, but that choice never changes while its reserve is refilled.

Under a limit, the other servers' reserves can take up all that the client may hold. The planner then trims those reserves.

## A wait of zero

Zero cannot mean a grab with no deadline, because a cold reserve would then look like a full pool. So the wait counts only refusals that say that there is no room.
The store gives a grab 100 ms as usual, unless the client already knows that the servers are empty or that its limit is reached. In the simulator, the first
refusal takes as long as a sweep, and later ones take under a millisecond.

A server that is silent does not keep the pool from counting as full. Otherwise one dead server would turn every refusal into a wait of 30 s.

Our first version did not count the time in which grabs were merely busy. Two of 300 simulated runs then overran a wait of 1.5 s by half a second, so that time counts now.
