# Memory that a late WRITE can hit

**The problem.** A fenced client's WRITE can land at any time, in a slot that it was filling or behind
its newest ledger record. That memory must not be reused for a while, somebody must free it afterwards
even if the adopter has died too, and crash loops must not use it all up.

| Option | Verdict |
|---|---|
| The adopter remembers what it set aside | Leaks when the adopter exits. |
| A patrol reads all slot and owner words, and times each stale mark | A second watching mechanism: 1.9 MB a round for each server, for ever. |
| **The seat itself rests** | Chosen. |

An adopter leaves the seat RESTING instead of VACANT. Watchers already time roots that stand still, so
the same code notices when the quarantine is over, removes every mark with that seat's number, and
makes it vacant. Seats are then the only thing that a crash loop can use up, and the limit is plain
arithmetic: spare seats divided by (lease + quarantine).

**A client that merely reconnects** has the same doubt about its own WRITEs. With the keep-alive on,
the node ends a client's earlier sessions before it greets a new one, so the doubt is over at once.
That also removed a rule that we had planned, to hold back a page with a data WRITE in doubt until its
session had timed out: it would have delayed that page's return by 3 s after a half-second cut, against
promise 4. Without the keep-alive, the client keeps a list and waits out the quarantine, and stops
moving if the list outgrows its share of the ring's slack.

**The [simulator](simulator.md) corrected two things here.** A seat that can never be emptied never
rests, so a stuck adopter now ends the quarantine itself. And the share stopped clients far too soon.
