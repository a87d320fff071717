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

## The changes after a64cfed

A second reviewer, who wrote none of these changes, read every change to a fault test, a checker, the simulator's faults, a planted bug or a workload
from a64cfed up to cf0adc2. The questions were whether the old test was really wrong, and whether the new test is as strict about the promises.
No change was rejected. A verdict rests on reading the change, unless it names a run. [Decision 94](../94-why-the-fault-tests-failed.md) and
[the hunt for flaky tests](flaky-tests.md) give the authors' evidence. The failure that the section above leaves open is settled by 72d7161.

### Changes that excuse more than before, or replace a test that had failed

| Change | Was the old test wrong? | Verdict |
|---|---|---|
| On RDMA, the simulator also excuses an eviction when a handshake fails in the queue of a node that lets nobody in (777c218). | Yes. It excused the same cause whenever the handshake did not fail in the queue. | Accepted, once the limit was stated. The excuse applies with the keep-alive too, and no user's document said so. [The promises](../../docs/promises.md#what-a-lease-survives) now do. This remains a real limit of RDMA nodes. Over TCP the excuse is gone, and `behind-counts` was caught. |
| In the simulator, a pause delays the end of a silent session by its own length, and no longer starts the second again (777c218). | Yes. Both transports keep the silence that they counted before a pause. | Sound. A real session ends no later than the model's. Only one of the 13 evictions that prompted the change was traced to this cause. |
| The planted bug `close-outruns-write` moved from `storms` to `transfers` (777c218). | `storms` had caught it by luck. | Sound, and neither suite changed. With the bug planted, 9 of the 1,500 seeds of `transfers` failed, and 2 of 10,000 seeds of `storms`. |
| A transfer that completes after its server has lost its memory is not blamed for the page's new holder (6c96a15). | Yes. The transfer ran on the old memory, and only its reply was read late. | Sound. The start of a transfer, each landed write and each value read are judged as before. `transfer-outlives-lease`, `transfer-outside-window` and `no-wait-after-restart` were still caught. |
| A page that a format frees is dated from the format (d209c4a). | Yes. No client can grab a page of an unformatted server. | Sound. A return to working memory is still dated from the call. `confirmed-unfinished` was still caught. |
| The restored client's seat has gone on by 1,000 renewals, and not by three (d0350a6). | Yes. Three renewals can give the very word that the client proposed. The seat's sequence number cannot tell the two apart, because other clients' failed CASes raise it too. | Accepted. Both numbers reach the same line of `Lease::explain`. The test alone would now miss a client that believes any nearby word. That bug was planted, and the simulator's `leases` caught it. |
| After a blank restart, an idle client may hand out its old reserve for a second before it says `LeaseLost` (d1370c1). | Yes. Promise 5 allows that second. No other client has those pages meanwhile, because a client waits out a validity window after a node starts. | Sound. The test now also checks the lease of each page, and the lease that the error names. |
| An aimed kill passes over a client that a scheduled fault is about to strike (625cacc). | Yes. The workload could lose a kind of fault that the test requires. | Sound. The kill goes to the next client, and the assertions are the same. A kill within 0.5 s after the start of another fault of the same client no longer happens here. The simulator's storms have no such rule. |
| The corrupt ledger is damaged in its newest record, and not at byte 100 of each segment (6d9ceaa). | Yes. Damage to a replaced record is rightly ignored. | Sound, with the same assertions. A bug that checks only the newest fragment's checksum was planted. It survived the old test, the new test, and 2,000 seeds each of `garbage`, `storms`, `delays` and `transfers`. So the change lost nothing there, but no test was found that needs an older fragment's checksum. |
| A group's deadline gains a second for each failed reclaimer after the second (9bfda5e). | Yes. The documents already gave that time. | Sound. Together with a9a6f2c it is stricter than at a64cfed, where any fault started the deadline again. The count includes reclaimers of other seats on that server, as it does for a seat. |
| A client that froze between a grab and its entry in the table proves no absence by its release (b6366f4). | Yes. The late entry could hide the true holder. | Sound. The excuse needs a grab that took over 2.25 s and met another holder's entry, and covers only that grab's pages. Double holds are found as before. |
| Two tests run their own thread at nice -20 while it is timed (c7e085b). | Yes for `a_giver_pauses`, where waits for a core took 1,098 of 1,376 ms. For `long_outage` it is a precaution. | Accepted. The deadlines are the same, and the promises concern a running thread. The cause was measured in a separate run, and not in the one that failed. |
| Each relay for a slow link is a process (7aecb7c). | Yes. The links stalled with the test's process, which added a fault that nothing recorded. | Sound. The delays and checks are the same. The reason for the stall was not traced. |
| The simulator's final drain first confirms a restarted node (dda2e6e). | The behaviour really changed. That client is connected to one server only, so it cannot ask the others. | Sound, and the drain's limit is the same. The new suite `removals` requires clients to catch a node up without an operator. Its three planted bugs were caught. |
| Tests count `returned + reused` in place of `returned` (7b4bf92). | The behaviour really changed, since reuse is no longer only on request. | Accepted, and the sums are exact. These tests no longer show that a flush brings every page to the ring. The simulator does, and caught `flush-forgets-reused`. |
| An eviction's recorded end is read from the run's clock (6800043). | Yes. The old time left out the start of the operator's thread, so it could lie before the eviction. | Sound. The deadline still runs from the end of the command. |
| Machines of a large fleet shake hands up to once a second, and a merge may declare a slow server (540a86b). | No test failed. Five handshakes a second from 640 machines load the servers. | Accepted. Beyond 100 machines the ends of an inferred cut are coarser, by up to about a second. A declared slow server excuses no eviction. |
| A flush need not deliver a reused page that a waiting grab has picked up (9f94658). | The check was new, and stricter than the system. See the findings below. | The excuse covers only the pages that such a grab has, and the promises state it. The reviewer proposed this remedy, so this verdict is not independent. |

### Changes that are as strict as before, or stricter

| Change | Verdict |
|---|---|
| The ownership table names a free page's last holder (72d7161). | This is the remedy that the first review asked for. Only an evicted client's own pages count from its eviction, and a planted history convicts a healthy client's page with the same times. `evict-without-a-wait` was still caught. |
| A grab notes only the longest and the latest absence of a lost lease's pages (3c96e86, 013c9da). | The recorder kept only those two already. |
| A cut link holds for a client that starts during the cut (f7a7cb1). | The harness was wrong. The fault is now stronger, and has a test. |
| A slow link puts recovery off only if no client is near (b7997a7). | Stricter. It closes a gap that the first review lists. |
| The checker of parcels excuses only the overwritten page, and only the faults that concern a group (a9a6f2c). | Stricter. It closes two more of those gaps. `no-second-look`, `group-ends-early` and `stale-end` were still caught. |
| Each kind of fault strikes the parcels at least once (2daa69f). | The run has at least the faults that it had before. |
| A flush must also deliver reused pages (3a819fb). | Stricter. With `undo_reuse` disabled, 70 of 3,000 seeds of `storms` failed. |
| The test of a full file system makes two more WRITEs (10b30e6). | The node was wrong, and was fixed. The test only gained a case. |
| New tests cover a client without file descriptors, a starved node, the queue of handshakes, removed servers and an interrupted `add` (f541707, a7ec9f0, 3e94590, dda2e6e, aac1081). | Existing tests only follow new types, and one new sentence of advice. |
| `restart-is-trusted` matches other source text (7cd9323). | It is the same bug, and was caught. |
| The simulator and the lab were divided into layers (b79f461, 1a46aa2). | In the simulator's checker and suites, only types and names differ. The lab's moves were not read line by line. |
| Test nodes have loopback addresses of their own, installs take a lock, and a child is listed once it has a command line (ada888b, c3147d7). | No fault, deadline or assertion changed. |
| The workloads `soak` and `one-page` are new, and a fault can choose among the first clients (662fd95, 540a86b). | No existing workload changed. |
| The simulator's waiting transfer wakes every 100 ms (4bfb36d). | It follows the shipped constant. |
| The model's tests of a dry ring use traffic that cannot be reused, with new limits (8314090, 32342ea). | These are not fault tests. The old traffic with the old limits was run at 7b4bf92, and passed, so the change hides no loss. |
| The model's test of takers counts sweeps in place of refusals (17bdd17). | This is not a fault test either. The old limit on refusals was run at 6800043, and still held. No test checks that limit now. |
| The planner's test of reuse moved, and has other numbers (a2ca2be). | Its old numbers now take the whole outbox, by design. It checks the same rule, and two cases were added. |

### Findings in the allocator

The reviewer also read the code for reuse, for a node that is behind, and for a restarted node that catches up. Both findings concern the confirmed return.

| Finding | How it was shown | Outcome |
|---|---|---|
| A flush succeeded while a reused page was being trimmed, because the page was then in neither the reserve nor the outbox. | By reading, and then by a unit test that failed. No seed had shown it. | Fixed in 655ba42, with the reviewer's own patch and test. |
| A flush succeeded while another thread's waiting grab had a reused page. That grab could then fail. | Seed 107624 of `storms` and seed 70003032 of `pools`, at 7b4bf92. | Stated in the promises (9f94658). The page is dropped anew, and is never lost. |

The simulator starts a reused page's second again when the page enters the reserve. A trial checker counted from the return, and held every refusal against that time. It passed 10,000 seeds of `storms`, and was not kept.

At 6800043, 20,000 new seeds of `storms`, `pools`, `grabs` and `transfers` passed. At 7b4bf92, seed 122139 of `operations` was stuck, and it is still open. An `add` was killed twice, the second time
just after it had zeroed the format word, and every later `add` was refused with `Unfinished`. No page was at risk.

## The changes after cf0adc2

A third reviewer wrote none of these changes, except where a row says so. This reviewer also judged the two remedies that the second reviewer had proposed.

| Change | Verdict |
|---|---|
| A flush waits for reused pages that are being trimmed (655ba42). | Sound. The wait ends only when the seat has nothing left to give and every move is finished, or when the lease is lost. A waiting flush stops both pipelining and reuse, so the driver gets there. In 15,000 new seeds of `storms`, the rule held eight flushes, and each went on within two successful renewals. |
| The test of that rule. | The usual seeds of `storms` caught none of three planted bugs: no wait, a wait that never ends, and a wait that ends at the commit. The unit test now catches all three. For the third bug, the reviewer added an assertion (be80607). |
| The checker excuses a reused page that a waiting grab has picked up (9f94658). | Accepted as a stated limit, but **it is less strict than the original promise**, that a flush succeeds only when the pages are in the ring. The old check was right about that promise, and the promise was narrowed to fit the allocator. A running grab keeps such a page for at most 50 ms. Other clients see the same as if the page had gone through the ring and the waiting grab had taken it. `flush-forgets-reused` is still caught. |
| A refusal from before a flush does not fetch the flushed pages back (3f343d9). | **Rejected as it stood**, because it could starve a client. See below. The same commit narrows the promise: a returner may take its own confirmed pages from the ring again, and then die with them. |
| A worker that flushes after each refusal keeps its demand (c83dcf3). | This is the reviewer's own patch and test, so no independent verdict exists. |
| `leases` has 54 seeds in place of 42, after `suspicion-forgotten` had survived (1f14106). | Stricter. Seeds 0 to 41 are the same runs, and the new seeds repeat the two waves of deaths. At c83dcf3 the bug is caught by seed 44. That still depends on the seed, so a change to the policy may hide the bug again. |
| Promise 5's row says that a restarted node gives no new lease until it has caught up (1f14106). | Accepted. This narrows "the other servers keep serving", but a node with an old disk must catch up before it answers. No checker changed. |
| A repeated `add` keeps a finished format (bea2034). | Two tests are new, and no existing test changed. This answers seed 122139 above. Its author reports that seed 70014597 of `operations` still fails for another reason, and left the limit as it was. |
| The outsider pairs a page's grabs with its returns in the order of their answers (3a68516). | Sound, and as strict. The old pairing could show an overlap that never happened. The new one flags every time at which a client had two unreturned grabs of one page. |
| The outsider excuses a refusal when every server is down or is waiting to catch up (c78b1ea). | Accepted, since it follows promise 5's new exception. It is a little wider than that exception. It excuses a client that holds no followed page on the server, although such a client may still have a lease there. |
| The outsider's C adapter records a lost lease that a deferred return reports (f3552e2). | Sound. The old adapter dropped a notice that the library really gave. |
| The new trial `reuse.c` first required all flushed pages within 1 s. It failed and was loosened twice, and now requires the last 20 ms' pages in 6 of 12 kills (f3552e2). | **Not as strict.** The first version tested the original promise, and the allocator does not keep that promise when the returner takes its pages again. [The author's log](independent-check-final.md) shows that 23 of 48 kills failed the first version. Under the last version, 9 of 12 were prompt after `return_confirmed`, and 11 or 12 after `flush`. Every page must still be back within 9 s. The limit of 6 is statistical, and its control omits the whole flush, so it does not prove that a faulty flush would fail. The trial is not part of `scripts/test`, and the reviewer read it without running it. |

The excuse of 9f94658 lasts until the page is next grabbed. So the simulator does not require a later flush to deliver a page that a failed grab has dropped anew. By reading, the allocator does deliver that page.

### A flush could starve its own client

At a dry ring, a grab with a short deadline is refused without waiting. The refusal is then the only sign of demand, and 3f343d9 let each flush cancel that sign.
In this trial, a worker tried a grab with a deadline of 5 ms, slept for 5 ms, and tried again. Another client then returned the pool's only free page. The node was real, and the machine was busy.

| The worker | Time until it got the page, in four runs |
|---|---|
| Does not flush | 15, 15, 46 and 56 ms |
| Flushes after each refusal, at 3f343d9 | 0.2, 0.8, **2.3 and 3.5 s**, against promise 4's second |
| Flushes after each refusal, with the patch of c83dcf3 | 5, 10, 10 and 58 ms |

Now a flush cancels the demand only if a page has left the reserves since the last cancellation. `a_worker_that_flushes_after_each_refusal_is_still_served` fails without that rule.

### The checksum of an older fragment

The gap that the second reviewer found is closed (28196ab). A unit test builds a ledger of two records in four fragments, and flips each bit in turn.
It caught three planted bugs, which check only the newest fragment, only the two newest, or only the last fragment of each record.
These bugs are not in `scripts/mutants.toml`, because that script runs only the simulator.

The third review reaches up to 47bbfea.

## Three changes, read by a fourth reviewer

A fourth reviewer wrote none of these changes. This reviewer read them, and did not build or run them.

| Change | Was there a reason? | Verdict |
|---|---|---|
| After `hung` failures, the outsider's workers grow and touch their own arrays before the timed grab (2b1c366). | Yes. The old test counted the growth of the caller's array as the grab's time, and [the promises](../../docs/promises.md) already said that a deadline does not bind the kernel or `malloc`. | Sound, and as strict about the promises. The limit, the seeds and the judge are the same, and all of the library's own work is still timed. A grab into an array that must grow is no longer timed. The change does not show that this growth caused the failures. The next full-size run still had 13, so [`hung` stays open](independent-check-final.md). |
| The load generator notes only two absences of a lost lease's pages (013c9da). | Yes. Its own notes made the client's memory seem to creep. The old check of the promises was not wrong. | Sound, and as strict. The second review has a verdict on this change, and this reviewer agrees. Each grab keeps the longest and the latest absence for each lease, and the recorder kept no others. Double holds and wrong pages are noted as before. |
| A worker that flushes after each refusal keeps its demand (c83dcf3). | Yes. The third review showed the starvation, but wrote this patch and so could not judge it. | Accepted, and no broken promise was found. While no page leaves the reserves, only one flush cancels the demand, and a waiting grab's demand is never cancelled. The patch changes only how many pages are fetched, and not who holds a page or when a flush ends. The kept demand may fetch flushed pages back, as the promises state. One gap remains, which is described below. |

The rule of c83dcf3 counts every page that leaves the reserves, including pages that are trimmed or that go to another thread. Suppose that the rings are dry, that small grabs are being served,
and that a flush follows each refusal of a larger grab which does not wait. Then each flush can still cancel the larger grab's demand, and that grab may be refused again and again.
The refusals are explicit, and promise 4 concerns a single page. This case was found by reading, and was not reproduced. The new unit test does not cover it.

Up to dc5e9a5, 2b1c366 is the only change to code after 47bbfea. A later change to a fault test or a checker has not been reviewed.

## The changes after f122ccd, read by a fifth reviewer

This reviewer wrote none of the changes, and read the whole difference of the tests, checkers, workloads and planted bugs. A verdict rests on reading, unless it names a run.

### Looser than necessary, and now tighter

The reviewer wrote these three repairs (9961945), and nobody else has read them. Each only adds a demand, or restores one.

| Change | Was the old test wrong? | Verdict |
|---|---|---|
| The simulator judged a claim after a confirmed return only when its page reached a ledger. | In part. The old rule let a merge keep the batch that it had claimed. | **Too loose.** Any number of ordinary claims passed if they were undone, or if their client died first. That death is the very harm that the pause prevents. Both rules now apply: a claim fails at once unless it is a merge's one batch, and a merge's batch must not reach a ledger. The planted bug `called-off-take-claims-first` is caught, and **survived** when the immediate rule was disarmed. Every suite passed at its usual seeds, and so did 34,000 fresh seeds of four suites. |
| After a slow grab, the outsider restarts its clock once it has written the grab down. | Yes. That writing was charged to the next grab. | The new time was also recorded as the slow grab's own end, which shortened the holds that it began. The two times are now separate. `scripts/outsider --acts brief --plant` passed, and found every forgery. |
| The policy's test of a low window expects one batch in place of two. | No, but its level `low` has a new meaning. | The old level, now `wake_below`, was no longer tried. The test now tries both. |

### A change that excuses a defect

**The checker of parcels does not time a group while one of its marked entries is unwatched** (db827aa). The old test was **not** wrong. Its two seeds showed pages that came back later than promise 6 allowed, on a server that was watched throughout.
[Decision 226](../226-late-marks.md#open) gives a good reason to keep those parcels, but the checker and the limits were then changed to fit. This is an open finding, and not a corrected test.

The rule is also wider than that finding. It postpones every server's deadline for as long as the mark is unwatched, although the delay arises only once a watcher passes the time on.
The rule postponed nothing in the usual 2,000 seeds of `parcels`, so the reviewer had no run with which to test a narrower rule. The script `leave_a_mark_unwatched` covers part of the gap.

### Looser, for a reason

| Change | Was the old test wrong? | What passes now |
|---|---|---|
| A claim is judged by when it was posted, in place of an allowance of 20 ms. | Yes, both ways. The allowance hid a real defect, and a posted verb cannot be recalled. | A claim that was posted before the call may land at any time, but must get no confirmed page. A claim that is posted at the call's own instant counts as earlier, as it did before. |
| A claim is forgotten when the server's memory is replaced. | Yes. A restored copy says nothing about that claim. | After the repair above, this concerns only merges. |
| The simulator remembers every pause after a confirmed return, and not only the last. | Yes. A later flush erased the pause that had covered a grab. | Only refusals that the old rule excused without that later flush. |
| An outage stops a group's keep time, and no longer restarts it. | Yes. A member cannot renew during an outage. | In the usual seeds of `parcels`, live parcels are now judged for **66.3%** of their time, and were for 68.4%. Both rules pass those seeds. A renewal that wins within a second of a server's fault restarts nothing; watching the group's word would be exact. |
| `PartlyLost` may name a server on which a marked group has lapsed or is being closed. | Yes. The promise lets those parcels go, and forbids a list that hides the loss. | Any mark in the job's past will do, on any server. The rule is stricter about lost memory, which must now be the named server's. |
| The outsider's proxies and script run in real time, and its nodes start at nice -20. | Yes. A starved proxy was a cut that the judge did not know of. | No limit or excuse grew, and the threads that detect stalls kept their ordinary priority. But this check no longer shows that a node raises its own priority, or that a node starts on full cores. Its runs are not comparable with earlier runs. |
| A simulated node that admits nobody says so on RDMA too, and ends its sessions after 10 s. | The real node changed in the same way, and has tests of its own. | An excuse is gone. The model never admits only some clients. `warden-waits-for-itself` moved to a script in `corners`, which catches it. |
| The Dask check kills a job's process group when the job ends. | No, but a wait had no bound. | A worker that outlived its job can no longer hold pages when they are counted. The same timer kills a healthy pool after 600 s, which can fail a long run but cannot pass one. |

### As strict as before, or stricter

| Change | Verdict |
|---|---|
| The outsider's `hung` subtracts only the waits for a core in the grab's own run. | Stricter. The waits of earlier grabs in that run still count as an excuse. |
| The outsider stops every thread for a pause, waits for a killed node, and spends an id on a failed farewell. | Sound. The record has the true times of the faults. |
| The outsider judges `starved`, and can run on several machines. | Both are new. A client that asks less often than every 0.5 s is never judged for `starved`. Between machines, the error of the clocks is printed and not allowed for. |
| `move_list_on` makes skips in place of bare departures, and two tests of the wait list expect other times. | Sound. The old helper relied on the defect. Limits and seeds are the same, and a new script has the bare departures. |
| The tests of the rotation lose the case of a suspect server. | Sound. A client no longer rotates beside such a server, and a test and a rule say so. |
| The final drain waits until no worker is a member. | Sound. It demands more within the same limit. |
| `no-pause-after-confirming` has a second edit, and `draining-shuts-readers-out` is another bug. | Each old bug now meets a second guard. Both new bugs are caught, and `scripts/rules.toml` still removes the planner's guard alone. The old form of the second is tried nowhere. |
| Other planted bugs and rules were ported, and none of the planted bugs was removed. | The ports keep their effects. `old-findings-count`, `take-is-not-called-off`, `merge-in-two-commits` and `drawn-ticket-outlives-confirming` were run, and are caught. The first and the last depend on a seed of a random suite. |
| The loom model of a handle's word tries `try_vacate` before `claim`. | Sound. The old path remains reachable, when the writer lets go between the two calls. |
| `groups`, `reboots`, `turns` and `corners` have more seeds. | The usual seeds keep their scripts. In `turns`, a new draw changes every fresh seed, so an old failing seed needs its old commit. |
| Spark's check, the trials of reuse, the release script, the figure of excused time, the simulator's guard against spinning, and the time limit of `scripts/mutants`. | They only add demands. Spark's removed setting equals the new default. A planted bug that hangs fails the script. |
| Moved files and typed ids. | Mechanical. No existing workload changed. |

### The last changes, read as drafts

These were read before they were merged, and were not run. No later change has been reviewed.

| Change | Verdict |
|---|---|
| Two tests of a refill at the tick make their client ask first, and the test of a surplus reviews 1 ms earlier. | Sound. An idle client no longer takes at its tick, and pages now age by the clock. Every old assertion remains, and new tests cover both rules. |
| The test of lots for a sweep no longer lets all of 600 waiters sweep. | Sound. That was the behaviour that changed. The old demand remains for a short list, and the range for a crowd is narrower. |
| `waiters-out-of-turn` moves to `turns`, and `links`, `operators` and `turns` get new scripts. | The planted bug is the same, and the usual seeds keep their scripts. Not all of the new scripts were read. |

With the tighter rule for confirmed returns, 52,500 more fresh seeds of six suites passed.
## A sixth review

A reader who wrote none of these changes reviewed them up to 029d715, **by reading only**. Nothing was built or run, so no finding below has been reproduced.

### Tests and checkers

| Change | Verdict |
|---|---|
| A claim after a confirmed return fails at once, unless it is a merge's one batch (9961945). | Stricter, with two gaps. A merge that ends in a fault never reports its end, so its process keeps an excuse for one batch, which each later merge renews. The older rule still judges those pages. And `NothingToMerge` now also counts a merge that got no slot, so the demand that every branch is reached no longer proves the older case. That is **slightly looser**. An event for every end of a merge would close both gaps. |
| The outsider's two times, and the test of both levels of a low window (9961945). | Sound. Both restore a demand. |
| Three planted bugs get scripts (43feb41). | As strict. The bugs are the same, and the usual seeds keep their scripts. |
| The tests of idle clients and of aging (9c9503d, 30d502f; b37f5be changes no test). | As strict. The old assertions remain, and the surplus is judged 1 ms earlier, since pages now age by the clock. |
| The test of lots for a sweep (e623395). | It follows the new rule, with a narrower range. But the case that it dropped guarded against the first finding below. |
| Four rules get tests again (9dc4b6e). | The policy's test keeps its assertion. But `LARGE_GRABS_AT_HAND` and `RATE_MEMORY` are now caught by the policy's own tests, in place of simulated loads. That is **weaker evidence** that they help, and [decision 46](../46-every-number-has-a-test.md) still gives the old figure for the second. The simulated tests themselves are unchanged. |
| The checker of parcels times unwatched groups again (029d715). | Stricter. The deadline is what it was before db827aa. One script restarts it once, and no later than the removed rule did. But the limit also left the promises, so only [decision 226](../226-late-marks.md#open) now tells a user of this delay. |
| The test of a dry ring (029d715). | As strict. The old boundary and the new one are both tried. |

### The product

| Change | Verdict |
|---|---|
| Waiters draw lots for a sweep (e623395). | **A risk to promise 4.** Stopped waiters count as contenders. Suppose that 600 have stopped, and that the only batches lie behind a head, so the counters show none and nobody is skipped. A running waiter behind them polls every 225 ms and wins 33 of 601 lots. It needs 4 s on average to sweep, unless the others resume or are reclaimed first. Before, it always swept once the takes had ceased. A waiter should sweep when the list has stood still, and a script should try that. |
| A shortage lasts until the rings have a batch for every client (029d715). | Safe, but it has a cost. With 640 clients and 600 spare batches, a refill no longer ends a shortage. After one refusal, each grab with a short deadline that misses the reserve is refused at once, and prolongs the shortage by 225 ms. `Busy` is allowed, but a steady load on such a pool should be measured. |
| The client keeps fences on Soft-RoCE (f9de0d2). | **No stall and no unsafe post found.** A verb is held only behind posted verbs, the last of those always asks for a completion, and a backlog wakes the session's task. A held verb passes the keep-alive's gate when it leaves, and a silence discards it. A frozen client can now send the rest of a list when it wakes, as it could with a full queue. The kernel's `rxe_wqe_is_fenced` does wait until no READ or atomic is outstanding, which supports [decision 213](../213-soft-roce-never-resends-a-fenced-verb.md). But runs on Soft-RoCE **no longer try the device's own fence**, on which real NICs rely. |
| A poll is fenced only behind an atomic (77bb0de). | Sound. A poll without an atomic has nothing of its own to overtake. |
| Idle clients leave the last batches, and pages age by the clock (9c9503d, 30d502f). | Nothing found. A waiting grab never counts as idle. |
| Drivers and parcels share one record of each server (c88ca11). | Nothing found. No borrow lasts across a wait, and the settings and addresses still change in one step. |
