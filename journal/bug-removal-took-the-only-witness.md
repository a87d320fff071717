# A removal took the only witness of a loss

**Who found it.** An independent reviewer of earlier fixes.

**How it showed.** After an orderly removal, a list lacked a lost parcel and gave no error. That happened in two ways. A group had reached server 2 while server 0 was down, server 1 was removed, and server 2 lost its memory. Or the removed server had the tombstone of an earlier group of that name, which no member had met.

**The cause.** The removal kept only the proof that the group's own entry on the leaving server was lost. But that entry's record may be the only one that names some other entry, and the server may have a rival's tombstone.

**The fix.** The removal reads every server's entries, and judges each name as a member would. It gives the remaining entries all tokens and facts, and notes a rival on the leaving server as a loss.

**The test.** The simulator's suite `groups` runs `remove_the_only_witness` and `remove_a_namesakes_tombstone`.

**The cost.** A removal also reads the names and the tombstones, which is about 6 MB from a server whose table of groups is full.

[A group's identity](bug-group-identity.md) explains the design.
