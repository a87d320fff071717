# A ledger with no compaction pause

**Status:** adopted, in `f213575`. The code is in [`ledger/`](../crates/protocol/src/ledger/mod.rs).

## The problem

A reclaimer must learn which pages a dead client held, so each move is logged. A
client of the main workload moves its whole holding about every four seconds, and all metadata must
stay under 0.5% of a server: 20 bytes a page, of which the ring takes 8.7. The log has to be cut as
fast as it grows, by the one thread that also refills the reserve.

## The options

These options were compared on paper before any was built; only the last was built.

| Option | Space for each page held | Why not |
|---|---|---|
| Write a full checkpoint when the log has doubled | 4 + 4, and 4 more while both checkpoints exist: 12 bytes | Over budget once seats' overheads are added. A client with a quarter of the pool would stop refilling while it wrote 64 MiB a server. |
| A bitmap for each seat | 8 MiB a seat and server | 5 GiB a server for 640 clients. |
| Clean the oldest segment, as a log-structured store does | about 8 bytes | Needs a hash table from page to record: over 16 bytes a page in the client, and two cache misses a move. |
| **Each record restates a slice of the set** | about 6 bytes | Chosen. |

## The choice

A seat takes and gives any page by turns, so its holding is the set of ids that it
has moved an odd number of times. A record lists the moved ids without saying which way they went. It
also restates the next few buckets of the id range, as 16-bit offsets, about as many ids as it moved.
When the slices have gone once round the range, older records are dead and their segments are reused
in place, so a busy ledger claims and frees nothing. The work for each commit is bounded and
proportional to the commit.

The same parity rule makes the client's copy cheap: a move appends two bytes to a bucket, and pairs
cancel when the bucket is next restated. `roaring` would have done the job with two dependent binary
searches for each id; we did not measure it.

**Two simplifications that followed.**

- A seat finishes one record's slots before it commits the next. So only the *newest* record can have
  unfinished moves, and a reclaimer finishes them with blind CASes, without scanning the slots.
- A client that resumes after a broken session already has its ledger in memory. It learns from the
  lease word alone whether its last commit won. Reading 640 ledgers back after a server's outage would have
  cost about 330 MB a server inside the one second that promise 5 allows.

**What it costs.** A client that returns most of its pages at once is left with a long log. It writes
records that only restate (`Seat::tidy`) while idle, until the log fits again.

## Wrong guesses

We first meant to restate only once the log had grown to twice the
holding. But nothing can be dropped until a whole round of slices is done, so the log would have
peaked at 3.5 times. Restating from the first record on avoids that.

## Later: two passes for the id set

With 640 clients on one machine, the writer's copy of the ledger took a quarter of the background thread's time. Each id was appended to one of 1,024 buckets, and we believed that most appends missed the processor's cache.
An id now goes to one of 32 groups first, and to its bucket when that group is next checkpointed (8a54c9f). The set still takes 24% of the thread's time in a profile of the peak, and
the background threads' 4.7 to 5.3 cores overlap the earlier 5.1 to 5.9. We did not time this change alone, so we claim no gain for it.
