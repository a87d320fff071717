# The simulator's recorded runs

These runs belong to [decision 11](../11-simulate-the-shipped-code.md), which lists the numbered faults. The first section's runs are of `f0d1979` or earlier commits.

## The recorded run

`keelring sim --seeds 100000 --first-seed N --threads 8 --json`, ten times, took 22 minutes of a busy
machine: **1,000,000 seeds, of which 6 failed**. They ran 4.06 billion verbs, 676 million audits and 176
days of virtual time, with 1.8 million crashes (329,000 of reclaimers) and 2,375 repairs. The rarest path
was taken 432 times. The faults were fixed while it ran, so no one commit has had the whole million.

| Seeds | Code | Failed |
|---|---|---|
| 0 to 499,999 | 4dfc82a, with the resume of fab8cfe | 212803 (fault 8); 278066, 323092 (7); 386925, 447230 (9) |
| 500,000 to 799,999 | 4e8d777 | 617626 (9) |
| 800,000 to 999,999 | 1c26162 | none |

All six pass at 1c26162, but a fix changes what a seed does, so that alone proves little. Seeds 212803,
386925 and 447230 were also replayed with only the fix, which leaves them the same up to the fault.

**A second million**, all at 803548e (`keelring sim --seeds 1000000`), had one failure: seed 186475, without the
keep-alive. A superseded reclaimer posted a WRITE more than a second after it was fenced, which a lease of 2 s
allowed, and so the WRITE had less than the whole quarantine to land in. We first made seats rest 2 s longer;
that failed two of the ordeals, so we left them alone and took it out. Now a reclaimer posts no WRITE
on a lease older than its own 500 ms (5f14e0c).

**A third million**, at 9b2015c, had two failures; 2,000 crowds had none. Both are missed deadlines.

- Seed 915180: a taker retried its kept tickets four times each, for dead givers' slots, and did not reach the batches
  behind them in 300 ms. A kept ticket now gets one try a transaction (8634ea7).
- Seed 455569: a dead client's commit landed late and renewed its lease. See [decision 32](../32-the-heartbeat-tells-the-time.md).

**Half a million more** (seeds 400,000 to 899,999), with the fixes of decision 32 and of faults 10 to 12, had no failure.

**A fourth million**, at 5f49a15 and again at 5b96397, had **no failure**: 3.99 billion verbs, 631 million audits and 177 days of
virtual time. Nor had 100,000 `pools` at each, or 200 `crowds` at the first.

`cargo +nightly fuzz run -s none memory` made 25,853 runs in 200 s, and `--suite garbage` 50,000 seeds,
with no failure.

## Fresh seeds after the rewrite

    keelring-lab sim --suite SUITE --seeds N --first-seed 50000000 --json

At ddec57f we ran 4 million seeds of `storms`, and 600,000 each of `parcels`, `operations`, `pools`, `delays`, `transfers` and `grabs`. **55 seeds failed.** A seed replays only at its own commit.

| Seeds | Example | Cause | Outcome |
|---|---|---|---|
| 3 | parcels 50360585 | A range of an open parcel was read after a free had succeeded. The bytes were right. The group had ended on the root's server only, so the free could not find the other parts. | Every read now checks the root (e913b7f). |
| 1 | parcels 50185065 | A stale reference met a body that was being written, and reported corruption. | The body is read again first (e913b7f). |
| 1 | storms 51893730 | After a rollback that nobody noticed, a new client got the very lease word of a dead one, and was fenced early. | This is now a stated limit (2757d1b). |
| 8 | parcels 50407535 | A client's own late write overwrote a parcel, on a server without the keep-alive. | That is a stated limit, which the checker now recognises (a9a6f2c). |
| 10 | transfers 50071091 | The checker blamed a write that had landed before its server lost its memory, and whose reply was read after the format. | The checker was wrong (6c96a15). |
| 2 | storms 52335655 | The checker dated a newly formatted page from a return to the old memory. | The checker was wrong (d209c4a). |
| 15 | pools 50295597 | A client that was paused for just under 2 s was evicted. In the one seed of `pools` that was traced, the simulator ended a silent session later than the real transport does. | The simulator was changed (777c218). |
| 2 | parcels 50031757 | Pages came back late, after reclaimers had failed again and again. | A group's deadline now allows for failed reclaimers (9bfda5e). We did not replay these seeds with that change. |
| 3 | storms 53077679 | A return was late while its client's sessions kept breaking. | Open. |
| 10 | operations 50039826 | In eight seeds an operator's command kept failing. One seed evicted the wrong client, and one had a late return. | A repeated `server add` was fixed (bea2034). The other seeds are open. |

With only the two changes to the checker applied to ddec57f, their twelve seeds pass. At 6c96a15, 600,000 further seeds each of `parcels` and `transfers` had three late reclaims of groups, and nothing else.
At 3c96e86, 380,000 seeds of five suites had one stuck command, and three flushes that ended before a reused page was in the ring (655ba42, 9f94658).

## Ten million seeds

At c83dcf3 we ran 10,000,000 seeds of `storms`, with 36 billion verbs, and 320,000 seeds each of six other suites. Every range began at seed 100,000,000.
**Sixteen seeds failed, and all of them are open.** `grabs`, `transfers` and `delays` had no failure. We read the first two traces below, looked briefly at the third, and read no other.

| Suite and seed | What the checker said |
|---|---|
| pools 100048390 | `double_hold`: a paused client was fenced 3.971 s after its last renewal, which is 29 ms early. |
| storms 107909379 | `unsound`: a late WRITE of a fenced commit hit a batch, and the audit missed two pages. The server had no keep-alive, and its memory had been rolled back eight times. |
| storms 106731952 | `evicted`: a client lost its lease to a format that was in progress, after the server had come up blank. |
| storms 101111886, 102349967, 108424644 | `late_return` |
| storms 101564409; parcels 100191997, 100208826 | `late_reclaim` |
| storms 108457847; operations 100030270 | `false_empty` |
| operations 100019331, 100049029, 100071281, 100076730, 100145323 | `stuck`: an operator's command kept failing. This may be the case that [decision 59](../59-evicting-and-removing.md) describes. |

### What the two failures of safety were

Both need a rollback that the node itself could not notice, and both rest on two clients of different timelines writing the very same lease word. **Neither is fixed.**

- In `storms` 107909379, a client took seat 0, made one commit, and was paused. The memory went back to before it had joined. A new client then took the same seat and made the same steps, so its lease word and its sequence
  number were those of the sleeper's unanswered renewal. The sleeper woke and resumed that seat with its own ledger. The likely remedy is for a resume after a node's restart to compare the client's id in the seat.
- In `pools` 100048390, a failure detector had suspected a dead client's word before the rollback, and a new client then had the same seat and generation. The detector fenced that client 29 ms early.
  The keep-alive had ended the client's session well before.

## Cold grabs, in simulated time

A grab that finds the reserve empty should take at most four round trips. `keelring sim --cold-grabs`
runs one of Tidewell's servers for 4 s: 67,108,864 shuffled pages, 80% held by 640 clients, 6.25 M
pages/s each way at random times, 3 us a round trip, 2 M atomics/s. Processors and bandwidth are free.
Few grabs are cold with the shipped reserve, so it also runs with none.

| Code, with no reserve | Cold grabs | p50 | p99 | p99.9 | max | within 12 us |
|---|---|---|---|---|---|---|
| three round trips a take | 24,674 | 9.1 us | 10.1 | 10.6 | 20.7 | 99.98% |
| tickets drawn ahead, owner tags removed later | 33,218 | 8.5 | 15.0 | 18.8 | 21.5 | 93.3% |
| and spare segments claimed while owner tags wait | 33,436 | 8.5 | 12.0 | 13.5 | 17.4 | 99.3% |
| **and no optional give on a cold transaction** | 28,030 | **7.0** | **9.5** | **10.4** | 15.8 | **99.99%** |

Saving a round trip first made the tail worse. A seat that always had owner tags waiting was never idle, so
it claimed ledger space on the grab's path; and the give that came along added a round trip and half a
microsecond for each atomic. With the shipped reserve, 31 of 1,817,363 grabs were cold, and the slowest
took 12.0 us. Before the last two changes it was 41, and only 41% of them were within 12 us.
