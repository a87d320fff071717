# The simulator, and what it found

**The problem.** A model checker had covered the hand-off of one batch. The counters, the ledger,
leases, resumes, the sweep and the refill policy were reasoning only, and real processes reach the
moment between two verbs too seldom to test them.

`keelring sim` runs the shipped `Link`, warden and operator's commands in virtual time, about 13 ms of
a core for a seed. `--trace SEED` tells one run, verb by verb. [Its modules](../crates/sim/src/lib.rs)
are listed at the top of the crate.

| Suite | What it does | In the tests |
|---|---|---|
| `storms` | 1 to 250 pages, up to 5 clients, 16 kinds of fault, three in four aimed between two verbs | 4,000 seeds |
| `crash-points` | one script that takes all 21 steps; each of 16 faults at each of its 780 or so places | all, about 12,500 |
| `ordeals` | 10,000 crashes in a row; links that flap for 5 minutes; half, and all, of 48 clients killed; 30 s outages; a ring choked on purpose; storms on 12,000 pages; verbs that outlive their client | 28 |
| `crowds` | storms on 70 to 100 clients that want more pages than there are | 12 |
| `pools` | storms on 2 to 4 unequal servers, with one planner in each client | 500 |
| `garbage` | clients, wardens and a repair on memory that is being corrupted, also under forged checksums | 2,000 |

## What it found in the protocol

Under the faults that the design allows for, no run has lost a page or given one to two clients. What
it found is a doubling after a rollback, a leaked slot, and six ways to miss a deadline.

| # | Found as | The fault | The fix |
|---|---|---|---|
| 1 | `stuck`, `late_reclaim`; 5 of 30,000 seeds | Adopters that died in turn left their FILLING slots set aside until the ring was full. Those are freed when the seat has rested, and it rests when its pages are given: **a wedge for ever**. | An adopter that is stuck for a whole quarantine frees them itself. One commit gives at most a sixteenth of the ring. |
| 2 | `late_return`; about 50 of 20,000 | Without the keep-alive, a client stopped for the whole quarantine once 9 marks were set aside. One large commit could do that, and so could claims behind which nothing had been written. | Only unanswered WRITEs set memory aside, and four such commits are free. Beyond that it must stop: WRITEs in doubt are unbounded, and memory is not. That is now a stated limit. |
| 3 | `unsound`; 15 of 20,000 | Memory that went back to between a commit and its finish had the very root that the client expected. The resume closed the tenure, so a sweep could undo a committed take: **pages in two places**. | After a restart, a resume finishes its last moves again and drops its spare segments. |
| 4 | `lost`; 1 of 60,000 | Givers that found no room drew hundreds of laps of tickets. The ring then looked well stocked for many seconds, so nobody shed a reserve, and a drain starved. | A taker pulls the head up to within a lap of the tail. |
| 5 | `late_return`; 1 of 400,000 | On a slow fabric a taker needed over 300 ms to walk past dead givers' slots, while its own sweep had seen the batch behind them. | A sweep takes a batch that lies behind 8 or more blank tickets. |
| 6 | `unsound`; 3 of 300,000 | Fix 3 forgot the moves once it had queued them, so a second restart in mid-resume brought fault 3 back. | It keeps them. |
| 7 | `lost`; 2 of 500,000 | An idle client shed its reserve because the ring was low. That made the ring look stocked, so it took the batches back within 30 us, every 20 ms, and a waiting client starved for 9 s. | After a shed it takes nothing for 100 ms, unless a worker grabs or waits. |
| 8 | `leaked`; 1 of 500,000 | A client that woke after its seat had been adopted and cleaned claimed a slot, and lost its session. Nobody would remove that mark. | No slot is claimed on a lease older than 2 s. |
| 9 | `late_reclaim`; 3 of 800,000 | A client left a dead seat to the neighbour that watched it. When that one died just before adopting, the lease was timed again from zero. | Far seats are timed between wide looks, which now come every 2.4 s. |

Two more came from reading the code while building the judge.

- **A segment with a WRITE in doubt was reused under the same mark** once its quarantine was over. A
  WRITE later than that would have passed the checksum, and spliced an old record into the ledger.
  100,000 seeds aimed at it never showed it: it needs a long, slow ledger. Such a segment is now freed.
- **One dead giver's slot held every sweeper's floor down** for 30 s, so each poll of a dry ring read up
  to a lap. In a one-off run (131,072 pages in batches of 16, 32 hungry clients, 5 s) sweeps read 8 MB
  without crashes and 382 MB after four. With a short list of such slots below the floor, 12 MB.

## The judge

| Choice | Other option | Why |
|---|---|---|
| The shipped audit after each step that changes what it reads, **and** a record of what each client was told | either alone | The audit cannot see a client that uses a page after losing it. The record sees a loss only at the final drain, long after its cause. |
| A refusal is judged against each page's own deadline | ask whether the page is in a FULL slot | Nobody sweeps until the ring is dry, so "back" has to mean that whoever asks gets it. |
| Stamps and tenures start just short of their wrap | narrow fields | The code that runs is the code that ships. |
| Each seed has only some kinds of fault, and some hunt one step | all kinds, evenly | Evenly, 60,000 seeds spoiled 10 pools and never tidied a ledger. Now 4,000 do each about 15 times. |

**What it excuses**, each a limit in [the promises](../docs/promises.md): damage, once a WRITE has
landed later than the quarantine, if a repair then mends it; deadlines while no process can watch,
while set-aside slots fill the whole ring, and after a client's fifth broken commit; a second for each
failed adopter beyond two; and after a rollback, all but exclusivity and the final count.

**It was wrong more often than the protocol.** It blamed a client for pages that arrived after it had
begun to close; for a reach that was 2 ms long on a slow clock; and for a page that passed through the
ring within one step of the server. It counted a stall as over while a pause kept the client from
noticing it. It let verbs through between two cuts that overlapped. And it did not know that an RDMA
node which serves old sessions but greets nobody is a partition for whoever has no session.

**Not simulated:** a client's threads ([loom](checking-the-hand-offs.md) has those, and `hung` is left
to real processes), and the time that computing takes. Slot, root and owner words
have no checksum: with those corrupted, only "no panic, no spin, no page that does not exist" is checked.

## The recorded run

`keelring sim --seeds 100000 --first-seed N --threads 8 --json`, ten times, took 22 minutes of a busy
machine: **1,000,000 seeds, of which 6 failed**. They ran 4.06 billion verbs, 676 million audits and 176
days of virtual time, with 1.8 million crashes (329,000 of adopters) and 2,375 repairs. The rarest path
was taken 432 times. The faults were fixed while it ran, so no one commit has had the whole million.

| Seeds | Code | Failed |
|---|---|---|
| 0 to 499,999 | 4dfc82a, with the resume of fab8cfe | 212803 (fault 8); 278066, 323092 (7); 386925, 447230 (9) |
| 500,000 to 799,999 | 4e8d777 | 617626 (9) |
| 800,000 to 999,999 | 1c26162 | none |

All six pass at 1c26162, but a fix changes what a seed does, so that alone proves little. Seeds 212803,
386925 and 447230 were also replayed with only the fix, which leaves them the same up to the fault.

**A second million**, all at 803548e (`keelring sim --seeds 1000000`), had one failure: seed 186475, without the
keep-alive. A superseded adopter posted a WRITE more than a second after it was fenced, which a lease of 2 s
allowed, and so the WRITE had less than the whole quarantine to land in. We first made seats rest 2 s longer;
that failed two of the ordeals, so we left them alone and took it out. Now an adopter posts no WRITE
on a lease older than its own 500 ms (5f14e0c).

**A third million**, at 9b2015c, had two failures; 2,000 crowds had none. Both are missed deadlines.

- Seed 915180: a taker retried its kept tickets four times each, for dead givers' slots, and did not reach the batches
  behind them in 300 ms. A kept ticket now gets one try a trade (8634ea7).
- Seed 455569: a dead client's commit landed late and renewed its lease. See [below](#a-lease-renewed-by-the-dead).

**Half a million more** (seeds 400,000 to 899,999), with the fixes of the next two sections, had no failure.

**A fourth million**, at 5f49a15 and again at 5b96397, had **no failure**: 3.99 billion verbs, 631 million audits and 177 days of
virtual time. Nor had 100,000 `pools` at each, or 200 `crowds` at the first.

`cargo +nightly fuzz run -s none memory` made 25,853 runs in 200 s, and `--suite garbage` 50,000 seeds,
with no failure.

## A lease renewed by the dead

**What happened** in seed 455569. A client posted a commit at 0.6 s and died at 1.1 s. The other clients were
paused, and a new one began to watch at 4.9 s, so the pages were due at 13.9 s. The commit landed at 8.8 s, just
before the seat would have been adopted. The root had changed, so the watchers timed a whole lease again. They
fenced it at 13.1 s, and one broken session of the adopter was then too many.

**We first blamed the missing keep-alive**, and a delay of twice the quarantine. Neither is needed. The keep-alive lets
a verb be nearly 3 s late, and with two failed adopters that is enough. The `last_word` ordeals hold up a dying client's
commit, renewal or resume for 0.5 to 4.9 s, and then kill two adopters. Four of their six seeds failed, one of them with
the keep-alive.

The client counts its lease from when it *posted* a CAS, and watchers counted from when it *landed*.

| Option | Why, or why not |
|---|---|
| Let the deadline run from the landing | The promise runs from the crash, and a protocol can keep it. |
| Let an adopter resume after a broken session | It saves this seed, but not one whose adopters die. |
| Ignore a lone beat after a silence | A client that wakes, renews once and pauses again would lose a lease that it still has. |
| **The beat tells the time** | A client raises it by one, and by one more for each 500 ms since it posted its last CAS. A watcher takes 500 ms off the seat's stillness for each step. |

A late CAS now wins half a second more than the silence before it was posted. This takes no verb and no bit, and a
client that renews on time writes what it always did. With only this change, seed 455569 is the same up to the late
commit, is fenced at 9.8 s, and passes. So do the ordeals. Two planted bugs guard the two sides of the rule.

**What is left.** A watcher that began after the last renewal but one cannot tell how old that was. If the client was
silent for long, posted once more and died, that CAS may still win as much time as the silence lasted.

A pause between the reading of the clock and the post now counts against the lease, so two pauses of 2 s in quick succession can
evict a client. One cannot. And since an old client's beat would tell a new watcher the wrong time, the format's version is now 2.

Readers found two more faults, which we fixed without reproducing them. Fix 11 below could retry for ever on a slow link with no
free ledger space; it now retries once. And from 700 clients, a watcher's alarm could end on a look at its neighbours only.

## Several servers

In `pools`, each server has its own memory, faults and judge. A client has a link to each, and the links share one
planner and one clock. A crash or a pause strikes them all, and a cut only one. Every judge hears of every refusal, so
one server's trouble excuses no other. The other suites' reports were the same, byte for byte, after this was added.

| # | Found as | The fault | The fix |
|---|---|---|---|
| 10 | `late_return`; 6 of 20,000 | A waiting worker asked only the servers that seemed stocked. One that had just fallen silent seemed so for 500 ms, and nobody swept the others for their stragglers. | After 20 ms without a page, it asks them all. Then 0 of 80,000. |
| 11 | `leaked`; 1 of 80,000 | Fault 8, for segments. A superseded adopter woke and claimed ledger space, and the claim landed after the seat had been cleaned. | No segment is claimed on a stale lease. The `stale_adopter` ordeal does this with one server. |
| 12 | `stuck`; 3 of 20,000 (3948, 7664, 15777) | The planner deals to a server whose reserve is full. Its link cancels the order, and two other links deal it again and rouse each other without end. | Orders are limited to the reserve's room. Then 0 of 80,000. |

The new judge was wrong too: it held one server's spoiled batch against the others. And the old one miscounted. In seed 487,
before fix 10, a seat's adopters were paused ten times, for about a second each, and the pages were late. The judge allowed
for five: it did not count an adopter that woke, renewed the seat, and was struck again. Now it does ([reviewed](changed-tests.md)).

**What it does not show.** The worker's choice of servers is a copy of the real one's rules, not the shipped code. And
it judges promises, not speed: a planner that never deals a late order out again passes, since a waiting worker asks
for itself. Two other bugs planted in the planner, which need several servers, were caught within eight seeds.

## Planted bugs

`scripts/mutants` plants the 33 bugs of [mutants.toml](../scripts/mutants.toml), each in a copy of the
source. Only a broken promise counts as a catch; a missed branch or a compile error does not. It took
3 minutes on 8 busy cores, and 7.5 on 2.

Three survived at first, and each showed a gap in the tests, not a harmless bug.

| Survivor | The gap | Now |
|---|---|---|
| a giver that ignores the slot's stamp | it must pause after its draw, on a dry ring, until a sweep closes the hole | a hunt for that |
| a cleaner that does not check the root again | it must pause for a quarantine, until the seat has a new holder | a hunt, in a longer storm |
| a close that outruns a write | both queues always stalled together, and the late bytes had to be read to be seen | the data queue stalls alone, and the judge sees each write land |

One was dropped: taking out fix 4 breaks a promise only on a fabric too slow for the ordeal that was
meant to catch it. That the fix runs at all is checked, as a rare path. And since fix 9 makes up for
a watch that widens late, that bug became a watch that never looks beyond the neighbours.

## Cold grabs, in simulated time

A grab that finds the reserve empty should take at most four round trips. `keelring sim --cold-grabs`
runs one of Tidewell's servers for 4 s: 67,108,864 shuffled pages, 80% held by 640 clients, 6.25 M
pages/s each way at random times, 3 us a round trip, 2 M atomics/s. Processors and bandwidth are free.
Few grabs are cold with the shipped reserve, so it also runs with none.

| Code, with no reserve | Cold grabs | p50 | p99 | p99.9 | max | within 12 us |
|---|---|---|---|---|---|---|
| three round trips a take | 24,674 | 9.1 us | 10.1 | 10.6 | 20.7 | 99.98% |
| tickets drawn ahead, marks removed later | 33,218 | 8.5 | 15.0 | 18.8 | 21.5 | 93.3% |
| and spare segments claimed while marks wait | 33,436 | 8.5 | 12.0 | 13.5 | 17.4 | 99.3% |
| **and no optional give on a cold trade** | 28,030 | **7.0** | **9.5** | **10.4** | 15.8 | **99.99%** |

Saving a round trip first made the tail worse. A seat that always had marks waiting was never idle, so
it claimed ledger space on the grab's path; and the give that came along added a round trip and half a
microsecond for each atomic. With the shipped reserve, 31 of 1,817,363 grabs were cold, and the slowest
took 12.0 us. Before the last two changes it was 41, and only 41% of them were within 12 us.
