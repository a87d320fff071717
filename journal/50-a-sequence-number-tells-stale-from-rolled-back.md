# A sequence number tells a stale client from a rollback

**Status:** adopted, in `5aff476`. This decision repacks [the lease word](02-one-word-is-lease-commit-and-fence.md), and is
part of format version 3.

## The problem

A client poisons a server when it finds that the server's memory has gone back in time. Every holder then loses its pages.
At `f0d1979` the evidence was the lease word's 16-bit generation, and two kinds of innocent client misread that evidence.

- A client slept while 20,000 others used its seat in turn. The node restarted, and the client woke. The generation was over half
  a lap ahead, so it looked older. A bystander lost its data.
- A client that is restored from a snapshot finds its own generation with a later heartbeat. That too counted as a rollback.

A field that wraps cannot say which of two values is the older. The lease word has no bits to spare for a field that does not wrap.

## The options

Only the first and the last were built. The others were compared on paper.

| Option | Cost | Can a stale client poison? | Does one witness catch a rollback? |
|---|---|---|---|
| Compare generations, after a restart only (`f0d1979`) | nothing | **Yes** | Yes, unless the seat has been reclaimed meanwhile |
| Wait for a second witness | nothing | Two stale clients can | **No** |
| Compare the lanes' 64-bit counters | nothing | No | **No**, if the pool was idle or others have moved the counters since |
| A 64-bit count of generations for each seat | an FAA for each join, resume and fence | **Yes**, from a snapshot that is half a lap of heartbeats old | Yes |
| **A 64-bit sequence number for each seat** | an FAA beside each CAS of the lease word, and 8 bytes a seat | No | Yes |

    keelring-lab sim --suite leases        # seeds 0 to 7
    cargo test -p keelring-lab --test faults stale_client
    scripts/mutants generations-ordered snapshot-poisons rollback-not-refused wrapped-word-believed

## The choice

A holder posts an FAA on its seat's sequence number in the same work list as each CAS, so the check costs no round trip. A holder that is
merely stale has seen only lower numbers than the server has. A lower number on the server therefore proves a rollback.

The same number closes a hole that nobody had reported. After a whole lap, a stale client's lease word can be exactly the
word of the seat's present holder, and its CAS would win. A client that finds the number 32,768 or more ahead now gives its lease up and touches nothing.

The other fields that wrap:

| Field | Finding |
|---|---|
| Heartbeat, as a failure detector sees it | A detector that was away for hours could find the same word again and count on. It now forgets observations that are a minute old. |
| Generation, in an owner tag | Tags are compared only for equality. A stale client no longer frees segments under its old tags. A single verb that is late by exactly 65,536 generations could still do harm, but only without the keep-alive. |
| Stamp | It wraps after 2,000 years at the peak. |
| Heads and tails | They have 64 bits. |

A format starts the stamps, generations, heartbeats and sequence numbers just short of their wraps, so every test crosses them.

## What it does not catch

A rollback is missed if the witness's seat has had, before the witness returns, at least as many CASes as the rollback undid. The witness
is then told that its lease is lost, and the server goes on with its older memory, which is consistent in itself.

## Wrong guesses

- The first version looked for its own unanswered CAS before it looked at the sequence number. After three rollbacks in a row, two clients
  in the simulator had joined the same seat with the same word, and an assertion failed. The sequence number is now checked first (`09e814d`).
  Such twins are possible because heartbeats no longer start at random. The twins would have to agree in seat, heartbeat, sequence number and log tail, and a ledger's
  segments are chosen at random, so in practice only twins that hold no page agree.
