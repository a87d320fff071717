# A Spark task does not wait to hear that the pool is full

**Status:** the probe stands. [149](149-a-dry-ring-is-a-full-server.md) cured the slow refusal, and [240](240-an-attack-on-the-engines.md) replaced the deadline of 1 s.

## The problem

We guessed that a wait of zero would make a full pool cost nothing. That holds for a pool with no free page. But a pool that is filled with parcels keeps a few pages on
each server. A parcel takes those, waits for proof that the server has no more, gives them back, and tries the next server. Competing parcels pass the same pages around, and spoil each other's proofs.

These are the times of refusals for parcels of 27 MiB on four servers of 256 MiB, at `579fb13`, on a busy machine. A parcel that fitted took about 40 ms.

| Clients, and threads in each | A refusal takes |
|---|---|
| 1 and 1 | 0.3 to 0.4 s |
| 2 and 2 | 0.6 to 1.9 s |
| 4 and 2 | 0.4 to 6.1 s |

Once, two executors both waited out a deadline of 15 s, and got `Contention`.

## Options

| Option | Result |
|---|---|
| Every task asks the pool. | Each refused task lost 0.5 to 2.3 s. |
| After a refusal, tasks skip the pool until a probe in the background finds room. | Only the tasks that are running at that moment wait. A job of 1.9 s still took 4 s. |
| **The same, and a write has a deadline of 1 s for each 16 MiB.** | Chosen. It bounds that one wait, and also covers a pool that is overloaded. |
| The library counts a server as full once a grab has had to queue for its pages. | Not built. It would help every engine, and belongs with the refill policy. |

The price of the deadline is that a slow network can leave an output in a file although the pool has room.
