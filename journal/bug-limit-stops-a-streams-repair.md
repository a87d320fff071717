# A client at its limit never repaired its streams

**Found by** an independent test of the clients. A stream with two copies filled its client's limit, and a server died. No chunk was copied in 70 s, with 90% of the pool free, and a second loss took the stream.

**Cause.** The old copy stays until the new one is written, and counts towards the limit.

**Fix.** A repair's grab may pass the limit, as the wardens' repairs do. The background thread hands it pages through the [overdraft](../crates/protocol/src/client/cache/overdraft.rs), which no other grab sees.

| Option | Why it lost |
|---|---|
| Drop the silent copy first | Its server may return, and the other copy may go meanwhile. |
| Raise the limit by a chunk | An append that keeps trying takes that room. It is also too little under a lowered limit, or in a full team. |

**Cost.** A client passes its limit by a chunk during a repair. If its other threads have used the room that a lost lease left, it stays over the limit by the restored copies. Drains still obey the limit.

**Test.** `a_repair_passes_the_clients_limit_and_no_other_grab_does`, with the planted bug `limit-stops-a-streams-repair`.
