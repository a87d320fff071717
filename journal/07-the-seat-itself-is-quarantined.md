# The seat itself is quarantined

**Status:** adopted, in `f213575`, and corrected in `717a391`. The code is in [`lease/reclaim.rs`](../crates/protocol/src/lease/reclaim.rs)
and [`lease/quarantine.rs`](../crates/protocol/src/lease/quarantine.rs).

## The problem

A fenced client's WRITE can land at any time, in a slot that it was filling or behind
its newest ledger record. That memory must not be reused for a while, somebody must free it afterwards
even if the reclaimer has died too, and crash loops must not use it all up.

## The options

The options were compared on paper, and only the last was built.

| Option | Verdict |
|---|---|
| The reclaimer remembers what it quarantined | Leaks when the reclaimer exits. |
| A patrol reads all slot and owner words, and times each stale owner tag | A second watching mechanism: 1.9 MB a round for each server, for ever. |
| **The seat itself is quarantined** | Chosen. |

## The choice

A reclaimer leaves the seat QUARANTINED instead of FREE. Failure detectors already time lease words that stand still, so
the same code notices when the quarantine is over, removes every owner tag with that seat's number, and
makes it free. Seats are then the only thing that a crash loop can use up, and the limit is plain
arithmetic: spare seats divided by (lease + quarantine).

**A client that merely reconnects** has the same doubt about its own WRITEs. With the keep-alive on,
the node ends a client's earlier sessions before it greets a new one, so the doubt is over at once.
That also removed a rule that we had planned, to hold back a page with a data WRITE in doubt until its
session had timed out: it would have delayed that page's return by 3 s after a half-second cut, against
promise 4. Without the keep-alive, the client keeps a list and waits out the quarantine, and stops
moving if the list outgrows its share of the ring's slack.

## Wrong guesses

**The [simulator](11-simulate-the-shipped-code.md) corrected two things here.** A seat that can never be emptied never
enters its quarantine, so a stuck reclaimer now ends the quarantine itself. And the share stopped clients far too soon.
