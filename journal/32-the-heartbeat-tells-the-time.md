# The heartbeat tells the time

**Status:** adopted, in `d959999`.

## The problem

The simulator's seed 455569, at `9b2015c`, brought a dead client's pages back late.
A client posted a commit at 0.6 s and died at 1.1 s. The other clients were
paused, and a new one began to watch at 4.9 s, so the pages were due at 13.9 s. The commit landed at 8.8 s, just
before the seat would have been reclaimed. The lease word had changed, so the failure detectors timed a whole lease again. They
fenced it at 13.1 s, and one broken session of the reclaimer was then too many.

The client counts its lease from when it *posted* a CAS, and failure detectors counted from when it *landed*.

## The options

Only the last option was built. The others were compared on paper.

| Option | Why, or why not |
|---|---|
| Let the deadline run from the landing | The promise runs from the crash, and a protocol can keep it. |
| Let a reclaimer resume after a broken session | It saves this seed, but not one whose reclaimers die. |
| Ignore a lone heartbeat after a silence | A client that wakes, renews once and pauses again would lose a lease that it still has. |
| **The heartbeat tells the time** | A client raises it by one, and by one more for each 500 ms since it posted its last CAS. A failure detector takes 500 ms off the seat's stillness for each step. |

## The choice

A late CAS now wins half a second more than the silence before it was posted. This takes no verb and no bit, and a
client that renews on time writes what it always did. With only this change, seed 455569 is the same up to the late
commit, is fenced at 9.8 s, and passes. So do the ordeals. Two planted bugs guard the two sides of the rule.

**What is left.** A failure detector that began after the last renewal but one cannot tell how old that was. If the client was
silent for long, posted once more and died, that CAS may still win as much time as the silence lasted.

A pause between the reading of the clock and the post now counts against the lease, so two pauses of 2 s in quick succession can
evict a client. One cannot. And since an old client's heartbeat would tell a new failure detector the wrong time, the format's version is now 2.

Readers found two more faults, which we fixed without reproducing them. Fix 11 of [decision 11](11-simulate-the-shipped-code.md#several-servers) could retry for ever on a slow link with no
free ledger space; it now retries once. And from 700 clients, a failure detector's alarm could end on a look at its neighbours only.

## Wrong guesses

**We first blamed the missing keep-alive**, and a delay of twice the quarantine. Neither is needed. The keep-alive lets
a verb be nearly 3 s late, and with two failed reclaimers that is enough. The `last_word` ordeals hold up a dying client's
commit, renewal or resume for 0.5 to 4.9 s, and then kill two reclaimers. Four of their six seeds failed, one of them with
the keep-alive.
