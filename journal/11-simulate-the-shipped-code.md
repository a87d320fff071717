# Simulate the shipped code, and check it after every step

**Status:** adopted, in `f7133b3`. This entry describes the simulator at `f0d1979`, when it still had its own copy of the workers' side of the client. It now runs the
shipped cache too, and has more suites. [The run log](runs/simulator.md) has the millions of seeds and the simulated cold grabs.

## The problem

A model checker had covered the hand-off of one batch. The counters, the ledger,
leases, resumes, the sweep and the refill policy were reasoning only, and real processes reach the
moment between two verbs too seldom to test them.

## The options

These were the choices for the checker that watches each simulated run. The first three rows were compared on paper. Only the last row was run both ways.

| Choice | Other option | Why |
|---|---|---|
| The shipped audit after each step that changes what it reads, **and** a record of what each client was told | either alone | The audit cannot see a client that uses a page after losing it. The record sees a loss only at the final drain, long after its cause. |
| A refusal is judged against each page's own deadline | ask whether the page is in a FULL slot | Nobody sweeps until the ring is dry, so "back" has to mean that whoever asks gets it. |
| Stamps and generations start just short of their wrap | narrow fields | The code that runs is the code that ships. |
| Each seed has only some kinds of fault, and some hunt one step | all kinds, evenly | Evenly, 60,000 seeds corrupted 10 pools and never tidied a ledger. Now 4,000 do each about 15 times. |

## The choice

`keelring sim` runs the shipped `Link`, warden and operator's commands in virtual time, about 13 ms of
a core for a seed. `--trace SEED` tells one run, verb by verb. [Its modules](../testing/sim/src/lib.rs)
are listed at the top of the crate.

| Suite | What it does | In the tests |
|---|---|---|
| `storms` | 1 to 250 pages, up to 5 clients, 16 kinds of fault, three in four aimed between two verbs | 4,000 seeds |
| `crash-points` | one script that takes all 21 steps; each of 16 faults at each of its 780 or so places | all, about 12,500 |
| `ordeals` | 10,000 crashes in a row; links that flap for 5 minutes; half, and all, of 48 clients killed; 30 s outages; a ring choked on purpose; storms on 12,000 pages; verbs that outlive their client | 28 |
| `crowds` | storms on 70 to 100 clients that want more pages than there are | 12 |
| `pools` | storms on 2 to 4 unequal servers, with one planner in each client | 500 |
| `garbage` | clients, wardens and a repair on memory that is being corrupted, also under forged checksums | 2,000 |

**What it excuses**, each a limit in [the promises](../docs/promises.md): damage, once a WRITE has
landed later than the quarantine, if a repair then mends it; deadlines while no process can watch,
while quarantined slots fill the whole ring, and after a client's fifth broken commit; a second for each
failed reclaimer beyond two; and after a rollback, all but exclusivity and the final count.

**Not simulated:** a client's threads ([loom](25-model-check-the-hand-offs.md) has those, and `hung` is left
to real processes), and the time that computing takes. Slot words, lease words and owner words
have no checksum: with those corrupted, only "no panic, no spin, no page that does not exist" is checked.

## Wrong guesses

The checker was wrong more often than the protocol.
It blamed a client for pages that arrived after it had
begun to close; for a validity window that was 2 ms long on a slow clock; and for a page that passed through the
ring within one step of the server. It counted a stall as over while a pause kept the client from
noticing it. It let verbs through between two cuts that overlapped. And it did not know that an RDMA
node which serves old sessions but greets nobody is a partition for whoever has no session.

## What it found in the protocol

Under the faults that the design allows for, no run has lost a page or given one to two clients. What
it found is a doubling after a rollback, a leaked slot, and six ways to miss a deadline.

| # | Found as | The fault | The fix |
|---|---|---|---|
| 1 | `stuck`, `late_reclaim`; 5 of 30,000 seeds | Reclaimers that died in turn left their FILLING slots quarantined until the ring was full. Those are freed when the seat has rested, and it rests when its pages are given: **a wedge for ever**. | A reclaimer that is stuck for a whole quarantine frees them itself. One commit gives at most a sixteenth of the ring. |
| 2 | `late_return`; about 50 of 20,000 | Without the keep-alive, a client stopped for the whole quarantine once 9 owner tags were quarantined. One large commit could do that, and so could claims behind which nothing had been written. | Only unanswered WRITEs quarantine memory, and four such commits are free. Beyond that it must stop: WRITEs in doubt are unbounded, and memory is not. That is now a stated limit. |
| 3 | `unsound`; 15 of 20,000 | Memory that went back to between a commit and its finish had the very lease word that the client expected. The resume closed the generation, so a sweep could undo a committed take: **pages in two places**. | After a restart, a resume finishes its last moves again and drops its spare segments. |
| 4 | `lost`; 1 of 60,000 | Givers that found no room drew hundreds of laps of tickets. The ring then looked well stocked for many seconds, so nobody shed a reserve, and a drain starved. | A taker pulls the head up to within a lap of the tail. |
| 5 | `late_return`; 1 of 400,000 | On a slow fabric a taker needed over 300 ms to walk past dead givers' slots, while its own sweep had seen the batch behind them. | A sweep takes a batch that lies behind 8 or more blank tickets. |
| 6 | `unsound`; 3 of 300,000 | Fix 3 forgot the moves once it had queued them, so a second restart in mid-resume brought fault 3 back. | It keeps them. |
| 7 | `lost`; 2 of 500,000 | An idle client shed its reserve because the ring was low. That made the ring look stocked, so it took the batches back within 30 us, every 20 ms, and a waiting client starved for 9 s. | After a shed it takes nothing for 100 ms, unless a worker grabs or waits. |
| 8 | `leaked`; 1 of 500,000 | A client that woke after its seat had been reclaimed and cleaned claimed a slot, and lost its session. Nobody would remove that owner tag. | No slot is claimed on a lease older than 2 s. |
| 9 | `late_reclaim`; 3 of 800,000 | A client left a dead seat to the neighbour that watched it. When that one died just before reclaiming, the lease was timed again from zero. | Far seats are timed between wide looks, which now come every 2.4 s. |

Two more came from reading the code while building the checker.

- **A segment with a WRITE in doubt was reused under the same owner tag** once its quarantine was over. A
  WRITE later than that would have passed the checksum, and spliced an old record into the ledger.
  100,000 seeds aimed at it never showed it: it needs a long, slow ledger. Such a segment is now freed.
- **One dead giver's slot held every sweeper's floor down** for 30 s, so each poll of a dry ring read up
  to a lap. In a one-off run (131,072 pages in batches of 16, 32 hungry clients, 5 s) sweeps read 8 MB
  without crashes and 382 MB after four. With a short list of such slots below the floor, 12 MB.

## Several servers

In `pools`, each server has its own memory, faults and checker. A client has a driver to each, and the drivers share one
planner and one clock. A crash or a pause strikes them all, and a cut only one. Every checker hears of every refusal, so
one server's trouble excuses no other. The other suites' reports were the same, byte for byte, after this was added.

| # | Found as | The fault | The fix |
|---|---|---|---|
| 10 | `late_return`; 6 of 20,000 | A waiting worker asked only the servers that seemed stocked. One that had just fallen silent seemed so for 500 ms, and nobody swept the others for their skipped batches. | After 20 ms without a page, it asks them all. Then 0 of 80,000. |
| 11 | `leaked`; 1 of 80,000 | Fault 8, for segments. A superseded reclaimer woke and claimed ledger space, and the claim landed after the seat had been cleaned. | No segment is claimed on a stale lease. The `stale_adopter` ordeal does this with one server. |
| 12 | `stuck`; 3 of 20,000 (3948, 7664, 15777) | The planner deals to a server whose reserve is full. Its driver cancels the order, and two other drivers deal it again and rouse each other without end. | Orders are limited to the reserve's room. Then 0 of 80,000. |

The new checker was wrong too: it held one server's corrupt batch against the others. And the old one miscounted. In seed 487,
before fix 10, a seat's reclaimers were paused ten times, for about a second each, and the pages were late. The checker allowed
for five: it did not count a reclaimer that woke, renewed the seat, and was struck again. Now it does ([reviewed](runs/changed-tests.md)).

**What it does not show.** The worker's choice of servers is a copy of the real one's rules, not the shipped code. And
it judges promises, not speed: a planner that never deals a late order out again passes, since a waiting worker asks
for itself. Two other bugs planted in the planner, which need several servers, were caught within eight seeds.

## Planted bugs

`scripts/mutants` plants the 33 bugs of [mutants.toml](../testing/planted), each in a copy of the
source. Only a broken promise counts as a catch; a missed branch or a compile error does not. It took
3 minutes on 8 busy cores, and 7.5 on 2.

Three survived at first, and each showed a gap in the tests, not a harmless bug.

| Survivor | The gap | Now |
|---|---|---|
| a giver that ignores the slot's stamp | it must pause after its draw, on a dry ring, until a sweep closes the hole | a hunt for that |
| a cleaner that does not check the lease word again | it must pause for a quarantine, until the seat has a new holder | a hunt, in a longer storm |
| a close that outruns a write | both queues always stalled together, and the late bytes had to be read to be seen | the data queue stalls alone, and the checker sees each write land |

One was dropped: taking out fix 4 breaks a promise only on a fabric too slow for the ordeal that was
meant to catch it. That the fix runs at all is checked, as a rare path. And since fix 9 makes up for
a watch that widens late, that bug became a watch that never looks beyond the neighbours.
