# Every word of a region has a check, or a reason to need none

**The problem.** Slot, lease and owner words had [parity bits](890-words-with-a-parity-bit.md). An independent test flipped bits in the other words, and found six ways to lose data or to answer wrongly. Its leads named the mark and the format word too.

**The decision.** [`parity.rs`](../crates/protocol/src/layout/parity.rs) lists every kind of word with what a flip there does. No word has a new format. Three means were enough.

1. A count that only has to change gives its highest bit to a parity. The extent and the shares' words have such counts.
2. The leader rewrites the words whose values it knows.
3. A value that is random or has a checksum is recognised within one bit.

| Option for the two parities | Verdict |
|---|---|
| An unused bit, from level 14 on | An older release drops that bit, so its CASes would never win. Each word would need a conversion at the rise, and a pool would be unprotected until then. |
| No parity, and the log alone judges a share's word | An end could not tell a flipped word from a share that is over, and the leader could not tell one from memory that has gone back. |
| **The highest bit of the count** | Chosen. An older release writes either parity, so a garbled word must be safe to distrust even when it is right. It costs such a pool one more read. |

**What the pass found.** We expected the stamp of a node that has caught up to be harmless, as the tester had found. Its scene hung. In a pool of one server nobody can vouch for the node, and the leader's session remembered the right word, so nobody stamped it again. The leader now mends that word.

A flipped mark passed for a forgotten decision, and stopped all joins until a `recover` that flagged every group. The leader now replaces a mark that is one bit away from the last that its session saw, once its majority has confirmed that it still leads. While there are groups, it checks each mark once a minute.

The lanes' counters had held for the tester too. But a flip in about half of their highest 26 bits made the tail's stamps wrap, so that they seemed older than every slot's. No batch could be given to that lane again. A giver that finds no room now skips those laps.

A flip in the header, or in the high bits of the format word, cost the whole server. Both are now recognised within one bit.

**What is left.** A flip that lowers a lane's tail hides that lane's last batches, until somebody gives to the lane. A grab can be refused meanwhile. The leader could raise the tail again, but a counter that has gone back is also the evidence of a restore. A mark that flips less than a minute before the leader changes can still need `recover`. A flip together with the loss of the wardens' logs has no cure, since a rebuild must believe the servers.

Our first version read two words of every server in each check. That shifted the simulator's random numbers, and seed 141 of `homes/distant-comeback` then took 1.01 s for a page, just over its limit. A pool without groups now gets no further verb.

**Cost.** For each server that has had a share, the leader reads one more word in each check, and the used places again. That is every 10 s, or every 60 s in a wide pool. Grabs, returns, puts and reads post the same verbs as before. These are counts, and nothing was timed.

**Tests.** The scenes `groups/flipped-*` flip each of 64 bits of each kind of word. `commands/flipped_bits.rs` has the extent, and a unit test has the header.
