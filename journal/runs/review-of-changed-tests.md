# A review of the tests that changed after f0d1979

A fault test that is itself wrong may be replaced only by one as strict, and somebody who did not write the change checks
that. This is the record of that check for the changes after f0d1979. [An earlier record](changed-tests.md) covers the time before.
The reviewer wrote none of the changes. A verdict rests on reading the change, unless it names a run.

## Changes that were weaker than their promise, and are now tighter

| Change | Was there a reason? | Verdict |
|---|---|---|
| After `hostile.toml` failed, the checker added ten round trips to each pause or cut on a slow link (62d4e67). | Yes. The convicted client had 450 ms round trips and only 0.5 s between its cuts, and no handshake fits there. The simulator had the same rule before the failure (5aff476), but the documents stated it only afterwards (60ad37e). | The rule is right for cuts, and was too lax for pauses. It excused an eviction after a pause of 0.1 s on that link, where the documents count only four round trips. The checker now counts four, unless a cut or the server may have broken the session. Four planted histories test this. |
| The suite `operations` excused refusals to a client at its limit. | Yes. A limit withholds free pages. | The excuse used the lowest limit ever set, and never ended. A planted bug in which a client never notices a lifted limit **survived** the suite. A limit now excuses nothing from 1.5 s after an untroubled client could read its replacement, and `limit-never-lifted` is caught. |
| That suite excused every refusal to a client that is being evicted (2440d08). | Only for `Busy`. | It also excused a false `Empty`, which no document allows. Now only `Busy` is excused. |
| That suite runs the deadline of an evicted seat from the fence (0cf18e4). | Yes. The pages must wait a whole lease after the fence, as the documents say. | It also restarted the deadline of pages that other live clients were moving. Those pages now keep their deadline. |
| The limit of `endless_troubles` went from 80 to 160 s before its first commit. | Yes. Brief sessions count at a sixteenth by design, so a lease takes 64 s of them. | The limit was slack. In 100 seeds the three troubles took at most 113, 117 and 12 s. They still last 160 s, and the deadlines are now 130, 130 and 30 s. The documents said "a minute of the server's uptime", and now say a minute of connected time. |
| In the suite `grabs`, a pair of grabs that cannot be met replaced the smallest pair that competes (bdc3c0a). The suite's count of raced grabs fell from a third of the seeds to a fifth. | No. The new script could have been added beside the old one, and the count is about 0.95 for each seed. | The old pair runs again, and the count is back at a third. |
| After it failed with "the ring never ran dry", `sixty_four_threads_churn_a_dozen_pages` looks for refusals in a second run with a deadline of 1 ms (ea7a432). | Yes. The old test demanded a refusal, but a correct allocator may serve every grab within 20 ms. It did so again in this review, on two cores. | The old run keeps its other checks. But a refusal after 1 ms does not prove a dry ring: on two cores, 193 grabs were refused and no worker heard `Empty`. A new test makes the workers want ten times the pool for 0.8 s. They must hear `Empty`, and be served in every second. Both tests passed on all cores, on two, and on two beside four busy loops. The new one had about 1,700 refusals each time. |

With these changes, 10,000 seeds of `operations` and 4,000 of `grabs` pass. None of the tighter checks found a defect in the allocator.

## Gaps that remain

| Change | Verdict |
|---|---|
| The checker for real processes excuses late pages on a server while any client's link to it is slow. | This is no laxer than before 62d4e67, but it is laxer than the documents, which keep the 5 s while one failure detector is near. Only the simulator's `slow_reclaimer` checks that. |
| The eviction test with real processes asserts when the last page came back, and runs for 11 s in place of 10 (0403b5e). | The change is sound. A victim lets go of its pages when it is told, so the old `late_reclaim` check could not see them. The new upper bound needs no witness, and the added second keeps the probe running until that bound. The lower bound concerns only the last page, so a few early pages would pass. The simulator checks the wait for every seat, and catches `evict-without-a-wait`. |
| `a_slow_grab_leaves_out_the_pages_of_a_server_that_has_since_gone` waits for 100 reserved pages in place of 100 grabbed ones. | The behaviour really changed, since an exact grab now takes no page until there are enough. The final assertion is the same. The test no longer reaches a grab that has some of its pages. The simulator's `raced_before_an_outage` reaches that case, and has a planted bug. |
| The checker of parcels excuses wrong bytes after a late page write with the keep-alive off. | The old check was wrong, because exact bytes are promised only with the keep-alive. The excuse needs a late write that really landed, but then covers every parcel for the rest of that run. Runs in which every server has the keep-alive are judged in full. |
| The checker of parcels counts a group's deadline from the last fault of any process on that server. | This rule is new and replaced nothing. It is laxer than promise 6, which counts from the group's end or a sealer's expiry, so an unrelated fault can hide a late return. |

## Changes that are sound

| Change | Verdict |
|---|---|
| The gap between two planted pauses went from 0.1 to 0.05 s (ac7f803). | The checker became stricter, and that history must be excused. New histories with gaps of 0.2 and 0.4 s must be convicted. |
| `half_the_fleet` has one more assertion. | The test is stricter, and passed in this review. |
| A client may abandon an empty seat on a draining server. | The checker fails the run if that client still has a page, and judges the client's next seat as usual. |
| A client counts as watching only once it has heard of a server. | It cannot watch before that. A client that hears too late is still convicted if it says `Empty`. |
| A warden starts if only evicted clients are left. | An evicted client never rejoins, and recovery is promised only with a running client or warden. The deadline was not changed. |
| The forged proof follows a recorded opening of the new handshake. | The handshake really changed. The forgery and the assertions are the same. |
| `late-cas-renews` and `stale-segment-claim` point at new runs in `leases`. | The old ordeals still run, and the new runs aim at the exact moment. Both bugs were caught in this review. So were `flapping-unbounded`, `brief-sessions-count`, `empty-never-expires` and `flush-wakes-nobody`, which also got new runs. |
| The model of a slow link uses the time at which a packet leaves. | The old model delayed a packet after the slowness had ended, which no link does. It was never committed, so this verdict rests on [decision 51](../51-silence-counts-only-with-evidence.md) and the present code. |
| The random delay of `last_word` grew from 300 to 450 ms. | The test's text did not change. The delay covers one scan period, so that every phase of the scan is tried. |
| The simulator's client is the shipped cache (006a8d3). | `reserve_max` and `dealt_to_others` belonged to the simulator's own client, which is gone. The 1% of extra patience makes a grab on a fast clock last the 300 ms from which a refusal is judged, so more refusals are judged. A check of `flush` was added. |
| The script of the crash points has a second reset, and a survivor with a reserve (8c517dc). | The assertions are unchanged. Every step must be struck, and three rare paths must be reached in half of the runs. It passed in this review. |
| The model no longer ends a session when a write times out (050504d). | No transport does that any more. The conformance test now forbids it, and the checker lost an excuse. The first 2,000 seeds pass, but the old failure of seed 1898 was not replayed. |
| Two conformance cases fence their READs (98258e2). | The table of ordering had stopped promising that order in 5aff476, so the cases relied on more than the contract. Their assertions are the same, and the simulator lets READs overtake. |
| Tests use channels in place of `Queue::Data`, and the injector and the interceptor hook channels. | The API really changed. `late_writer` passed, including the case that must overwrite pages, which shows that the hook still aims at the right moment. |
| The stream's outage test expects its error from `append` or `trim`. | The stream now writes behind, and documents that. The error and the time limit are the same. |
| The test of a stopped RDMA node also uses channels. | Assertions were only added. |
| The preflight's timeout must be over 100 ms, in place of at least 134 ms. | The clock starts after the post, so a correct device can show less than 134 ms. The next lower setting is 67 ms, which still fails. |
| The check of huge pages mounts `huge=always` in place of `huge=advise`. | Support for `huge=advise` was tried and withdrawn, as [decision 72](../72-a-region-on-huge-pages.md) says. It was never promised. |
| Three tests and a loom model of the C handles changed (8d0384e). | The table was replaced. Stale and made-up handles must still be refused, and more serial numbers are tried. The limit on entries is higher because an entry is now half a byte. The model of a serial number beside its page has no subject any more, and a model of a stale return took its place. |
| Three wrappers of sessions became one `Interceptor`, and fault tests start nodes from `keelring-lab`. | The faults and their moments are the same. |
| `testing/outsider` changed. | One commit follows the API. Another (ac7f803) changes the judging, and only makes it stricter. |
| `tidewell-faults.toml` sets `nice = 19`. | That was its default, for a fleet of 1,000 threads or more. |
| The simulator's checker knows groups and parcels (3ecc65f). | The new exceptions concern only pages that are sealed or are being sealed, which the checks of promise 6 judge. |
| Seed 0 of `parcels` became a script for the planted bug `stale-end` (1c3846c), and the ordeal `old_tickets` has a larger pool (cd9a8d7). | Both aim at a case that they had stopped reaching. No check was loosened. |
| After a run failed, the outsider waits until a client is at work before evicting it (6fe1a74). | The test was wrong. It froze a client that had no seat yet, so the command had nobody to evict. Every eviction still happens and is judged as before, and a client that does nothing for 30 s now fails the run. The next commit (7cbb7e0) adds faults and does not touch the judging. |
| The checker of parcels notes a membership when the join begins, and not only in its rounds. | The old checker missed short memberships, which really do keep a group alive. This affects only the deadline of the group's pages, and excuses no `Gone`. |
| In Python, `test_a_parcel_outlives_its_writer_and_a_successor_finds_it` connects its reader after the wait for no held pages. | The old test could not pass, because the reader's own reserve counts as held. The wait and the assertions are the same. Like the two corrections to the checker of parcels, this change came before the first commit, so the old side is known only from the journal. |
| After an `EADDRINUSE`, a relay binds its port at once (1ce8fe1). | The harness was wrong. It chose a port, released it and bound it again, so another socket could take it in between. The relay now keeps its first socket, on 127.0.0.1. No fault, delay or check changed. |

The review covers the commits up to 7cbb7e0, and also 1ce8fe1 and ea7a432. The tests that need an RDMA device or its stand-in, the tests of the C handles, the
Python test and the outsider were read and not run. The other new tests of Python and of parcels were searched only for removed lines.

## What became of the gaps and of the open failure

This section was written by the author of the changes that it names, and is not part of the review. [Decision 94](../94-why-the-fault-tests-failed.md) has the details.

`an_evicted_clients_pages_wait_out_a_lease_and_then_all_come_back` failed once in six runs at d864283, with a `late_return`. Two changes to the checker were tried, and a reviewer rejected both
as less strict. The first excused every page that became free before a victim's last notice. The second excused the pages that became free within 60 ms of a notice. Both would also excuse a healthy client's page.

The failure is now explained and fixed. The ownership table names a free page's last holder, and showed that the page was a victim's. Only a victim's own pages are excused (72d7161).

| Gap | Now |
|---|---|
| A slow link | Partly closed (b7997a7). A slow link no longer restarts a recovery's deadline while some client is near. Late pages are still excused until 1 s after the slowness, because no client can see whether the slow client claimed them. |
| The eviction test | Closed (72d7161). Each victim's recorded pages must wait out the lease. |
| `a_slow_grab_leaves_out_the_pages_of_a_server_that_has_since_gone` | Unchanged. Only the simulator reaches a grab that has some of its pages. |
| A late page write | Closed (a9a6f2c). Only the overwritten page is excused. |
| A group's deadline | Mostly closed (a9a6f2c, 9bfda5e). Faults of unrelated processes no longer count. A member's or a freer's fault still counts until it ends, and not only until that process's lease expires. |
