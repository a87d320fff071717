# The pages of a dead sealer or freer stayed until the group ended

**How it showed.** A client was killed while it freed a parcel of 1 GiB. The parcel read as `Gone`, but most of its pages stayed away. The same happened after a death in a seal, if no warden ran.

**The cause.** Nobody looked for a free that was cut off, and only wardens looked for [orphans](113-a-warden-frees-orphans.md).

**The fix.** The client with a server's highest seat now searches as a warden does. The search also finishes frees, in `parcels/half_freed.rs`, on two signs.

- A slot has the claim of a freer whose generation is closed. Only a free makes such a claim.
- The first link of a part leads to a part that has gone. That link always stays on the part's own server, and a free now begins at the end of the root's first links. So the root's server alone shows that a free has begun. The searcher then frees the tree from the leaves up, and compares each part's nonce.

A repair can also take a first leaf away. So the second sign does not count in a group whose entry has noted a loss.

**The test** is `die_half_way` in `suites/groups/delays.rs`. It kills a client at each verb of a seal and of a free, with only a warden or only a client watching. Some of its parcels have two levels of links.

**The cost.** A free of a parcel with several parts takes one more commit for each level of links. On a server that has had a group, about sixteen clients read the lease words once a second. One of them also reads the holder words, reads the table after each change of the seats, and keeps some tens of bytes for each part.

**What is left.** The pages can still be late in three cases: the group has noted a loss, every seat is held, or the searching client cannot reach another server of the parcel. A searcher also rests for ten times as long as its last search took, so a very large table can delay the next one.
