# A second reading of the tests for copies, and of the chosen lease

This reviews the changes to fault tests and checkers from 916cbd94 to c6a35865, and two later ones. The reviewer wrote none of them.
Each finding is an argument from the code, as it was then. Only the remedies were run.

## As strict

| Change | Why |
|---|---|
| The outsider's director waits for its wardens before a format. | It could not restart them during the format, so the test was wrong. Victims and limits are the same. Later blows move by up to 6 s. |
| Its `changes` judge allows moves. | A page is excused only by a drain of its own server, between the seal and the next grab. Every read is still judged. A moved parcel may be lost with any other server, since an outsider cannot know where it went. |
| The checkers use a client's chosen lease. | The older scenes choose none. A longer lease also makes an early fence a violation. |
| `set_limits_in_turn` waits for a leader. | It does so only if no server has stored the limit, which then nobody else can publish. |
| The burst's expected failure is at 30 ms. | The old distance of 10 ms must now pass, as must 5 and 15 ms, in 20 seeds each. |
| The leader has a fabric for each dial. | Fewer of its sessions are ended for it, so more of its late verbs can land. |
| `removal-after-half-a-close` is steady, beside `removal-after-a-patient-close`. | Under failing leaders the old play demanded the effect of a close that nobody had confirmed. The new one has those faults, and demands the commit too. |
| `rejoin-beside-a-dead-server`, `rejoin-and-lose-the-other`, the trains, and the end of the checker's `split_at` | These are stricter. Two expected failures must pass, and an excuse of 32 s is now 2 s. |
| The command tests of upgrades and drains | A removal must now succeed, and the parcels are read with that node stopped. Only an index's pages are set aside, and they must come back. |
| The plays repeat a call that meets a move. | The deadline is the same. |
| Dask's held scan secedes. | The scheduler still counts it as processing, so the fault comes at the same point. |
| The history checker indexes faults, pauses and successes. | The verdicts are the same. |
| Spark's old executor is held until a fetch fails. | The assertions are the same, and the fault must now really happen. |
| The outsider gets a run for promise 7. | The older run keeps its faults, seeds and verdicts. |

## Weaker

| Change | What now passes | The smallest remedy |
|---|---|---|
| The simulated node keeps the rest of a page in `rests`. | No wipe or restore touches that map, so a wiped server keeps an index's pages, except for their first words. | Clear it in `restart_blank`, and copy it with the memory. |
| `checker/parcels.rs` accepts `PartlyLost` after a possible lapse. | `lapsed_at` belongs to the name and is never cleared, so every later group of that name may claim a loss. | Compare it with the first join of this group. |
| `Checker::written` sets `corruptible`. | Without the keep-alive, one late write to any page of a grown server excuses all later damage there. | Set it only if the page is a body. |
| `becomes_body` forgets the page. | That is right for its old job. But the patrol then has no deadline for a body's page. | Offer it to the sealer's job. |
| `Node::check` admits multiples of a bucket, and is skipped for the leader's `parcel.read`. | A worker's wrong verb of such a length, and a leader's READ outside the region | Admit others' READs only, and exempt the leader from that one rule. |
| The plays' ending waits up to 30 s for blank servers. | A slow format. Only plays that end with a blank member wait. | Wait for one format's time, and then fail. |
| The plays' oracle puts a moved parcel at risk. | After a drain, the loss of any server may take it, if lists say so. | Look where its words are at the loss, as `whole` does. |
| `split-with-moves` frees its parcel on server 3. | No parcel is left in the share that lapses there. The journal gives no reason. | Keep the parcel, and put it at risk. |
| A test in Rust replaces `hasty_reads.py`. | It reads no bytes, once, and the silence begins before the call. The script paused a node at any step of real reads, 20 times. | Restore the script as a test that must pass. |
| `full-size` is removed. | The seed that had failed ran six times without the symptom. But nobody has traced its cause, and the script's second run, of seed 1, is not reported. | Keep both runs as a check that must pass. |
| The manifest's test allows two round trips. | Every read of many parcels could take two. | Demand one, before the word is changed. |
| The lab thins the records of 4,000 clients or more. | A lease's successes are sampled every 4 s, with its last. So `guessed` can miss a short lapse. | Keep every success during a declared fault. |

## What was restored

The remedies for `PartlyLost`, `corruptible`, `Node::check`, the manifest's test and `hasty_reads.py` are in. The restored script then failed in its first run, with its old symptom. So that fix covers only a part of the bug, and the known issue and its test are back.
A wipe or a restore now clears `rests`. The plays' ending fails after 25 s, since a leader leaves a blank server alone for four leases. The other five rows stand.

The remedy that we first proposed for `PartlyLost` would have changed nothing, since `lapsed_at` keeps rising once it is set. The checker now follows each group's own attendance.

`handovers` had stopped reaching `SealedTooLate` in half of its seeds, because the seal's claim now wins its race with the close. We kept the race and the limit, and appended a sealer that comes after a close.

## Bugs

We found none that loses data or gives wrong bytes.

1. **A cut join can pin a seat for an hour.** Until its joiner sets the holder word, a seat has [its last holder's term](../591-a-goodbye-and-a-chosen-lease.md). An eviction skips such seats.
   The seat has no pages, but it blocks a removal and a repair, and the leader takes its last holder for present.
   **This is fixed:** under a joiner's first lease word, a term counts only if the holder word has that generation. `leases/cut-join` tries every place of a join.
   Our first idea, to ignore every term under such a word, would have fenced a client that stops just after it connects. An empty seat that has been resumed still looks new for one heartbeat in 32,768.
2. **Suspected clients put off the search for open takes.** On a vast server, a reclaimer counts each as a reclaim to come. A stopped client with a long lease stays suspected for up to an hour.
   Beside nine of those, four lone crashes in five get no search. Their open takes wait for a sweep or for the quarantine's end, which can break promise 2. Only fenced seats should count.
3. **The Python manual promises too much of an interrupt.** A call looks for signals every 100 ms. One that ends sooner succeeds, and Python raises before the result is stored.
   So an interrupted put can leave a parcel, and a `write` that raises can have written. To repeat it doubles the bytes. The manual now says so.

`Unfilled::bytes_mut` makes a slice of uninitialised bytes, which Rust's library does not allow. We saw nothing read them.

We found no fault in the node's crew, in `stretch_ack`, in the 12 bits of generation, or in the freeing of unwanted parcels.
We did not follow what a stopped client's claims do to a move or a repair during a long lease.

**A wrong guess.** A detector keeps a seat's old term if the seat changes hands between two scans, and we expected a paused detector to fence the new holder by it.
But one scan counts for well under a lease, so the term is read again in time.
