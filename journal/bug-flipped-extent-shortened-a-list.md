# A flipped bit in the extent shortened a list

**Found by** an independent test of restores and damage, which flipped one bit of a running node's region.

**How it showed.** A list had 700 to 1,400 of 2,000 intact parcels, with no error. A drain and a removal then lost the others.

**Cause.** Every reader of the table stops at the extent, and that word had no check.

**Fix.** The highest bit of the extent's count of changes is now its parity. While the word is garbled, every extension counts as used. The reader's usual CAS then lowers `used` to what it has found, which mends the word. A flip in `open` is harmless, since lowering that is the first step of a close anyway.

This needs no new level. A release of level 13 reads that bit as a part of the count, and every value is valid for it. [The decision](1400-every-word-of-a-region.md) has the other options.

**Cost.** None in a pool of this release. Half of the extents that an older process writes look garbled. The next reader then reads all extensions' words once, which are 1 MB for each 4 GiB of the server.

**Tests.** `no_flipped_bit_in_the_extent_shortens_a_list`, with a planted bug, and the case `flipped_word_shortens_a_list`.
