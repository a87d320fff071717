# A flipped bit gives no page twice

Format 13 has replaced these guards by [a parity bit](890-words-with-a-parity-bit.md).

**The problem.** Slot, lease and owner words have no checksum. A test on real processes flipped bit 31 of an emptied slot's word.
The slot was FULL again, its old body still passed its checksum, and a second client got 16 pages of a holder who noticed nothing.

**The goal.** One flipped bit may cost a lease, or leave pages to `audit --repair`. It must not give a page two holders. The bytes of a region were to stay as they are.

## What each flip could do, and what stops it

| The word and its flip | The harm | The guard |
|---|---|---|
| An emptied slot becomes FULL. | Its last batch or part is handed out again. | Whoever finishes a take defaces the body. |
| So does a slot whose give was written and withdrawn. | The same. | That slot is emptied under the next stamp. |
| A take's tag changes, or the generation in its seat's lease word. | The take looks closed, and a sweep undoes it while workers have its pages. | The undo waits until each seat that is one bit away has finished its takes. |
| A LIVE seat becomes free, and is joined. | The same. | A take of a seat that has changed hands waits for 4 s. |
| A client's seat becomes FENCED. | It is reclaimed after a reclaimer's lease of 500 ms. | The next reclaimer waits out the validity window, or 4 s if the holder word shows that nobody has fenced the seat. |
| The log's tail changes. | It names an older record, so the reclaimer gives back pages that were returned. | A record ends only at a pointer with an even number of ones, and a record that is cut short fails a count. |
| An EMPTY or FULL word gets a piece of a tag. | No claim expects it, so its pages are stuck, and the audit saw nothing. | The audit reports it, and the repair mends it. |
| The mark of an annex changes. | The repair frees the pages of intact parts. | The repair restores the mark if the annex has a part. |
| A stamp or an owner word changes. | None. | The checksums of bodies and records already cover both. |

## The options

| Option | Verdict |
|---|---|
| A parity bit in each word | It is the simplest, and covers every case. But a slot word and a lease word have no spare bit, so it needs a new format. The next format should have it, and can then drop the waits and the rule for pointers. |
| Empty a taken slot under the next stamp | That needs no verb, but wastes every second lap of the ring. It is used only for withdrawn gives, which are rare. |
| Deface by a WRITE | A late WRITE would destroy the next batch. A late CAS loses. |
| Deface along with the commit | The CAS would run even if the commit lost, and the batch would then be in no place. |
| Hand pages over only after their commit | Each cold grab would take another round trip. |
| Never undo a take that is one bit from an open tag | A resume raises the generation by one, which is one bit half of the time. Those takes would wait for ever. |
| Let the reclaimer look for a newer record one bit away | It cannot tell a flipped tail from a client that died between its WRITE and its CAS. |
| Begin every fragment at an even pointer | That skips up to half of a small segment. Only a record's last fragment needs the rule. |

## The cost

This is by count, and was not timed. A take has one more CAS, in the list that finishes it, and so has the free of a part. No client makes a further round trip.
With full batches, Tidewell's peak adds about 6,000 atomics a second to a server that can do 2 million. A record skips at most 128 bytes. A reclaim makes up to three more round trips, and one that takes over a FENCED seat waits for up to 0.2 s.
At first each such seat waited anew, and `leases/recoveries` missed its 5 s with about 80 of them. The silence that has passed now counts.
A joiner chooses a tag with an even number of ones, so a dead client's take waits for a neighbour only if one of the two has resumed.
A claim that lands after its client's resume waits for three of that client's renewals, which take up to 1.4 s. Seed 168 of `storms/errands` showed that a worker's claim in doubt
was forgotten with its session, and only a sweep found it. The resume now undoes it.

## What is left

- A give whose client stops between its WRITE and its CAS leaves an intact body in a FILLING slot. If bit 31 of that very word flips before the slot is cleaned, the slot passes for an open take.
- A seat that has resumed and then becomes FENCED equals one that was fenced. Its holder is told before its next transfer, but a WRITE that is also late could still land.
- A slot that an earlier build has emptied keeps its intact body until it is next filled.
- A seat that renews three times without a commit, for lack of ledger space, no longer protects an open take with a flipped tag.
- A flip in a take that is open during a resume looks like a restored memory, so the server is refused until it is formatted.

**Tests.** The scenes `flips/slots`, `flips/leases` and `flips/owners` flip each of 64 bits in 37 situations, while the word's client runs on, is paused or dies. They catch eight planted bugs.
`commands/flipped_bits.rs` has the parcel table, and `a_log_tail_with_one_flipped_bit_names_no_ledger` has 50,400 tails.

**A wrong start.** The first version of those scenes passed with most guards turned off, because its victim's first grab came before its join, and it held almost nothing. The planted bugs showed that.
