# One word is the lease, the commit point and the fence

**Status:** adopted, in `f213575`. The idea is unchanged, but the fields have been packed again since (decision [50](50-a-sequence-number-tells-stale-from-rolled-back.md)). [`words.rs`](../crates/protocol/src/layout/words.rs)
has the present bits. This entry was written after the fact, from the code and its tests.

## The problem

A move changes a slot and a ledger, and an atomic changes only one aligned word. Whoever recovers a silent client must know
which of its moves happened. The silent client may only be paused, and may post its next verb at any moment, so that answer must
never change afterwards.

## The options

Only the last option was built. The others were compared on paper, so they have no figures.

| Option | Verbs for a commit and a renewal | What goes wrong |
|---|---|---|
| The WRITE of the ledger record is the commit | 1 WRITE, and 1 atomic | A WRITE is unconditional. A paused client can append a record after the reclaimer has read the ledger, and both then have the pages. |
| The CAS on the slot is the commit | 1 CAS for each slot, and 1 atomic | Fencing a client would need a CAS on every slot that it might have claimed. The ledger would still disagree with the slot between two verbs. |
| A lease word and a separate commit word | 2 CASes | A fence needs a CAS on each word, and a commit can land between the two. |
| The server revokes the client's access | none | Revoking needs the server's CPU, so recovery would stop whenever that CPU does. |
| **One word holds the generation, the heartbeat and the end of the ledger** | 1 CAS | Every field is narrow, and wraps. |

## The choice

A commit, a renewal and a fence are all CASes on the seat's lease word. The server puts them in one order, so a commit
either precedes the fence or loses. A commit also renews the lease, so a busy client pays nothing for its lease
([decision 14](14-refill-at-each-renewal.md)). A client whose session broke uses the same mechanism on itself: it raises its own
generation, and the word that its CAS finds says whether its last commit won.

The simulator crashes a client between every two verbs of every operation, and audits the pool after each step:

    keelring-lab sim --suite crash-points

## Wrong guesses

- We thought that a word which stands still means a dead client, and that a word which changes means a live one. A dead client's last CAS
  can land seconds late ([decision 32](32-the-heartbeat-tells-the-time.md)).
- We thought that the lease word would reveal any rollback of the server's memory. Memory that goes back to just after the last commit has exactly the
  word that the client expects (fault 3 in [decision 11](11-simulate-the-shipped-code.md)).
- We thought that comparing two generations shows which is older. That stops being true when the field wraps, so each seat now also has a 64-bit sequence number.
