# The pages of a dead sealer or freer stayed until the group ended

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** A client was killed while it freed a parcel of 1 GiB. The parcel read as `Gone`, but most of its pages stayed away. The same happened after a death in a seal, if no warden ran.

**The cause.** Nobody looked for a free that was cut off, and only wardens looked for [orphans](113-a-warden-frees-orphans.md).

**The fix.** The client with a server's highest seat now searches as a warden does. The search also finishes frees, in `parcels/half_freed.rs`, on two signs.

- A slot has the claim of a freer whose generation is closed. Only a free makes such a claim.
- The first link of a part leads to a part that has gone. That link always stays on the part's own server, and a free now begins at the end of the root's first links. So the root's server alone shows that a free has begun. The searcher then frees the tree from the leaves up, and compares each part's nonce.

A repair can also take a first leaf away, and the rest of that parcel must stay. The repair first notes a loss in the group's entry. At first the second sign therefore did not count in such a group, and a dead freer's pages stayed there. Now the repair also advances the slot's stamp by 4,096 uses, while a free keeps the stamp. In a group with a loss, the sign counts if the stamp has advanced by less than that. The remains of the damaged parcel, which nobody can open, could only be mistaken when that one slot has been used 258,000 times more.

**The test** is `die_half_way` in `suites/groups/delays.rs`. It kills a client at each verb of a seal and of a free, with only a warden or only a client watching. Some of its parcels have two levels of links. `die_after_a_repair` in `suites/groups/leftovers.rs` does the same beside a damaged parcel, whose remains must stay.

**The cost.** A free of a parcel with several parts takes one more commit for each level of links. On a server that has had a group, about sixteen clients read the lease words once a second. One of them also reads the holder words, reads the table after each change of the seats, and keeps some tens of bytes for each part.

**A parcel without its first leaf.** If a repair had discarded that leaf, a free of the parcel left no sign on the root's server. A dead freer's remains then stayed until the group ended.
A freer that finds the first leaf gone now marks the root as *abandoned* before it frees anything else, and a searcher takes that mark for the sign. The mark is a CAS that flips fixed bits of the root's checksum. Its word also has half of the nonce, so a late CAS cannot hit another part.
`die_in_the_free_of_a_damaged_parcel` and `die_at_each_verb_of_such_a_free` test this, and the planted bug is `damaged-parcel-is-not-abandoned`. Such a free takes two more round trips. In the format, a root with links now has two valid checksums.

**What is left.** Without a warden, the searching client must also reach the parcel's other servers.

[Two other delays of the search](bug-searchers-waited.md) have been fixed.
