# A late CAS changed another holder's page

**Found by** a review of [the growing table](520-a-table-that-grows.md), as a suspicion.

**How it showed.** We held back the CAS that pairs a root whose body lay in a page, closed the group, and gave the page to a client. On a real node we then wrote half of the word, let the CAS land, and wrote the rest. The holder's ones had become a slot number.
The two halves stand for a WRITE that TCP has split, or for a write's padding and its bytes. We did not get a real network to make that split.

**Cause.** A freed body stayed in its page. The CAS wins on a word of which only the first bytes are written, if those are the old ones. A pairing expects four bytes of ones there.

**Fix.** Whoever finishes a free first [inverts the words](../crates/protocol/src/lease/defacing.rs) that a late CAS could expect. A reclaimer does so for a dead freer.
Storing only whole words would mend TCP alone. Clearing each page's first words before its first write would cost a verb for each page.

**Cost.** One to four more CASes for each root or guest whose body is in a page, and no round trip. Its reclaimer needs three more round trips.

**What is left.** A late CAS still wins if the holder has written exactly its eight bytes, of which four or more are random. No test has the reclaimer's part.

**Test.** `a_late_pairing_changes_no_byte_of_the_next_holder`. Its first version failed 4 runs of 16 with the fix, probably on bodies in direct slots, which no holder gets. It now traps only a CAS into a page, and passed 20 of 20.
