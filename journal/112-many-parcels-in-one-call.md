# Many parcels in one call

**Status:** adopted, in `parcels/manifest.rs` and the library's `parcels/many.rs`.

## The problem

A reduce task reads a small range of every map task's parcel. Each read took two round trips of its own. With 1 ms added to each round trip, a trial with Spark took 30 s for 20,000 blocks instead of 7 s.

## The choices

The alternatives were compared on paper.

| Question | Rejected | Chosen |
|---|---|---|
| Where is the concurrency? | Threads, as the Python binding had. Four threads divide the time by four at best. | Each step of the reading protocol is made for all parcels together. A single read is a batch of one, so the simulator and its planted bugs check the same code. |
| What does a failure fail? | The whole call. An engine could then not tell which map tasks to repeat. | Each read has its own result. |
| What does a silent server hold up? | The whole batch, if its READs wait. Healthy parcels would then fail at the deadline. | The batch is repeated without that server. Only the reads that need it wait. |

## Measured

`keelring-lab groups` reads 1,000 bytes of each of 5,000 parcels over loopback TCP, on a busy machine. That took 0.50 s with a call for each, and 0.035 s with one call.
A test counts the steps: one for each level of links, and one for the bytes. A channel has a bounded number of READs in flight, so a step of many thousands of reads takes several round trips.

## A false report of damage

Seed 720002964 of `parcels` found a stale reference that read as `Corrupt`. The reader had taken the server's layout before a format, and its READs met a new part under the same stamp. That part's checksum covers the new
format. A reader now compares the format again before it reports damage. A unit test has the case. It has no planted bug, since the suite reached it in about one seed of tens of thousands.
