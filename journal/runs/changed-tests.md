# Fault tests that were changed

This is a log of runs at the commits that it names. It keeps the words and paths of that time, which
[decision 39](../39-vocabulary-and-layout.md) translates.

When a fault test fails, we fix the system. A test that is itself wrong may be replaced only by one as
strict, and somebody who did not write the change checks that. This is the record of those checks.
All runs were on a busy 32-core machine (load average 60 to 215).

## Is a return late on two full cores?

There the storm reports a `return_s_max` of 1.3 to 1.8 s. Promise 4 says 1 s, and the checker objected
only from 2 s. To see where the time goes, a throw-away build stamped each page at every hand-over, in
`taskset -c 28,29 keelring bench workloads/storm.toml`. It traced 2,137 absences of 1.0 to 2.8 s, from
the last seconds of the two probes, when no fault was in force.

| Where the page spent most of that time | Absences |
|---|---|
| in the reserves of clients that had claimed it, and whose workers waited for a core | 1,724 |
| in the returner's outbox | 204 |
| on its way into the ring, or in it | 209 |

All but 13 had been claimed by a client within 1 s, which the promise counts as grabbed. Many were then
shed and claimed again several times. **The 13 were late**: claimed after at most 1.16 s, and ten of them
not known to be in the ring before 1.0 to 1.08 s. Their starved background threads collected them 0.2 to
0.4 s after the linger's end, and took 0.3 to 0.4 s over one trade. No pause or outage explains it. The
limit is now in [promises.md](../../docs/promises.md).

**Under load the checker cannot judge at 1 s.** It sees grabs and not claims, so it would have convicted
all 2,137. Even its 2 s are no proof there, and a `late_return` from a probe on full cores may be such a
claimed page. We keep that rule, since it has found stragglers before.

**Once the load has stopped, it can.** The drainer is then the only client that asks. Its being refused
1.1 s after a return is now a violation; the 0.1 s is the scheduler's, as for `hung`. A workload with a
probe also ends with a stream: each client drops a page every 0.1 s for 1.5 s. Two bugs were planted in
the real client, with 4 clients, 50,000 pages/s and a probe of 5 s:

| Planted bug | `late_return` before | Now | `return_s_max` now |
|---|---|---|---|
| none | 0 | 0 | 0.13 s |
| returns linger for 1.4 s | 0 | 8 | 1.39 s |
| each return restarts a linger of 0.4 s | 0 | 2 | 1.77 s |

The storm passes the new rule, also on two cores, where the slowest such return took 0.19 s. Under load,
only the simulator sees claims, and it judges at exactly 1 s.

## A double hold on real verbs

The first run of `scripts/soft-roce --guest fleet` after these changes failed: 21 `double_hold`, one
`evicted` and two `late_return`. Four more runs, made to catch it again, passed.

The pages had come back a lease after the eviction, and twice. That fits a client that took a winning
commit for a lost one and undid its claims. And so it was: when the acknowledgements of a WRITE and of the
atomic behind it are both lost, Soft-RoCE reports the atomic as a success and leaves its buffer as it was.
The transport now marks each buffer before it posts, and a mark that survives breaks the session. A READ
of under eight bytes has no room for a mark; the allocator makes none, but a holder can.

| `fleet` | Before | After |
|---|---|---|
| 0.5% loss, as shipped | 1 of 5 runs failed | 0 of 4; one missing reply caught |
| 3% loss | 35 pages lost; 31 doubled; a server condemned; one run could not format | 0 of 4; seven caught |

`fleet` was left as it is. It meets this too seldom, so a new test of the cable provokes it within
about 40 tries, and fails without the mark.

## The changes

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| eb7c2db: an old page ends a probe's drought | Yes. It convicted pages that others had claimed, as traced above. Whether that caused the 266 `late_return` before it cannot be known: the history was not kept. | **It was not**: a stream of late pages hid itself, and on two full cores a probe is dry for only a fifth to a third of its time. The stream above restores that case. Lateness that needs a full load is left to the simulator. |
| 439c629: the C table's memory test refills from a new thread | Yes. A thread first fills the block that it is in, wherever that lies. | **It was not**: nothing checked any more that the old thread comes back to the front. Now that thread refills again, and only its first 4,096 entries are exempt. The check after a close is the original. |
| 4f3cd61: DataFusion's kill is judged by a drain, not by the audit | Yes. A slot that was claimed and never committed is there for whoever needs it. | **It was not**: the drainer could adopt the seat itself, so a useless warden passed. Now the audit must show nothing held before the drainer starts, and both share the 9 s. Tried on a killed and a stopped holder (4.3, 4.1 s), but not with the engine. |
| 3c2fde1: the scripts allow for a reserve's leftovers | Yes. How many slots a trade claims is not promised. The tap that lets a late write win is stricter. | **Not quite**: two tests took their expected counts from the audit, and would have accepted any. Both are bounded again, to within a batch. |
| 32ec1ba: the storm runs alone, and servers start at their priority | Yes. `whole_fleet` met the storm only by the order of the tests, and the storm's threads outrank it. The slow newcomer was fixed as well. | Yes. No limit or workload changed, and `whole_fleet` passed on two cores beside eight busy loops. |
| 31de375: the probe gets a priority; 62749dc: the drain waits for Empty | They left checks without a witness. | Stricter. |
| 8dbe7b3: `not_serving` counts the other servers' free pages | Yes. They had none. | Yes. It skips a stock below the documented sizing, judges outages that it used to skip, and its planted violation is still found. |
| a237bff: it skips a client for 0.5 s after a long pause | Yes. That client has no lease anywhere, by its own fault. | Yes. Its successes are skipped too, and other clients still count. |
| e565f03, and 02e2b95 after it: the simulator's `delivered` has exceptions | The interface changed. | Yes. The excepted pages are those that no flush is told of, and shed ones. Their own deadline still runs. A new planted bug, `confirmed-unfinished`, is caught at seed 0. |
| 5914c74: workers run at nice 19 from 1,000 threads | No test is that large, and the outsider has its own workers. | For `tidewell-faults.toml` **it was not**. `hung` forgave all of a thread's waits for a core in up to 5 s before the call, and those grow with nice. The count is now read afresh when a run begins 25 ms late. |
| 8a32032: shorter runs on Soft-RoCE | Not claimed; it saved time. | **It was not**: `fleet` no longer required `late_return` to have been checked. It does again. Its probes of 2 s cannot convict, but the drain's new rule can. The shorter probe of `clients` ends before the victim's pages are due, and the drain takes over. |
| a914cac: the simulator waits `2 x (lease + quarantine)` for recovery, not 4 leases | Yes. A choked ring is promised nothing until the quarantine ends. | Yes. It is a backstop, the same 16 s with the shortest quarantine, and the judge's rounds hold each page to its own deadline. |
| c63b588: a simulated cut does not extend another; crash points on a deep ring | Yes. What the first cut held back was already due. | Yes. Every step must still be struck, and the rare paths that left the storms are required of the ordeals. |

**Still lenient.** A worker that oversleeps by 0.4 s reports a stall, which counts as a pause of its whole
client even if the background thread ran. Stalls suspend the deadlines, and one of over 2.25 s excuses an
eviction. Nice 19 makes them likelier, so read a verdict together with `stalls`, or set `clients.nice = 0`.

## A second check, by reading only

Somebody else read the repairs above and the later changes to tests. Nothing was run for it.

| Change | As strict? | Can it fail a correct system? |
|---|---|---|
| dfe1ab1: a return is judged at 1.1 s in the drain | Stricter: the old rule stays. Refusals are on record every 0.1 s, so a page is surely convicted only from about 1.25 s. | Only after most of a second of starvation. The witness may be a Busy, timed when it was noted, and the drainer reports no stalls, so its own starvation would be blamed on the returner. |
| dfe1ab1: `hung` reads the wait for a core afresh | Stricter. Waits that made no run 25 ms late are still forgiven for up to 5 s. | No. The reading precedes the call. |
| 629dc45: two scripts bound the audit's counts | Stricter, by the bound. | **Rarely, yes.** A puppet that took too much reports once its reserve is small, but what it shed is in its ledger until the give commits. A kill in between breaks the bound. It should wait for its ledger instead. |
| 629dc45: the C table, DataFusion, `fleet`, a planted bug | Yes. | No. DataFusion's 9 s now include the drain's own time. |
| fbbd583, 89995d9: a completion without a reply | New. The cable's test can pass without meeting the fault; the unit test always meets it. | No. It accepts a broken session, and has no time limit. |
| d3cd132: the drain counts again before it calls pages lost | Yes. A stale count proved nothing, and the patience is the same. | No. |
| fab8cfe: the hunt for slow cleaners | **Sharper, but narrower.** It pauses a cleaner at one verb, not at any of five, with no spare seat and only the short quarantine. The crash points still pause it at the others. It excuses none of the seeds that failed, which needed a rollback. | No. |
| 1c26162: the planted bug `watch-never-widens` | **No.** It now removes the periodic wide look as well, so it is easier to catch, and no planted bug shows that widening after a death is needed. | No. |

9ce779e forges the same bytes as before. No other commit up to d3cd132 loosens a limit, a timing, a
workload or a seed.

The race in the new bounds of 629dc45 was closed as its reviewer proposed: those tests now wait, before any
fault, until the audit shows that the holder has given its surplus back. The bounds are unchanged.

The wider hunt for slow cleaners, which fab8cfe had narrowed, is back beside the narrow one. The first form of
`watch-never-widens` is not: no test shows that widening the watch after a death is still needed.

## A client that wakes during a cut

With seed 1, `scripts/outsider tidewell` pauses client 3 for 1.9 s and cuts its link to one server meanwhile.
It wakes with a quarter of a second of the cut left, enough for about 39 runs. But first its 48 workers make
about 72 overdue runs at once, when promise 5 forbids it every page until a server has answered. So `not_serving`
turned on whether that answer came within one grab's 5 ms, which is not promised: `Busy` is the right answer.
In the run that was printed, the client was serving 15 ms after its first call.

After a pause of over 1 s, a client's refusals now do not count until its first run is served, **provided that
this is within 100 ms of the waking**, the scheduler's allowance as for `hung`. Otherwise all of them count, as
before, and so does every later one. No limit, timing, workload or seed changed. `--plant` also forges a woken
client that stays refused. A unit test convicts one that is served late, or only once, or after a shorter pause.

**Reviewed** by somebody who wrote none of it, by reading: accepted. The 100 ms grow by the machine's recorded stalls.
The new check has since failed a run for this very client, 44 refusals against 28, and the system was changed for it.

## Other changes, with the same review

| Change | Verdict |
|---|---|
| 17f8a3d: the `crowds` suite, and two rare paths that only it must reach | Additive. Storms draw the same dice. |
| 21eeba5: agents report over sockets, and workers no longer all wake as the warm-up begins | Limits, schedule and seeds are the same, and each client's order is kept. If the benchmark stops listening for about 10 s, an agent blocks without reporting a stall. |
| 3c723bb: servers in real time whenever the workers are niced | **Rejected**: it made `tidewell-faults.toml` easier. It now applies from 1,000 clients, which no workload with faults has, and a refusal is reported. |
| f44cc61: the simulator allows a reach to be 1% long | Accepted. Clocks drift by 0.4% there, and the promises allow 1%. |

The renamed pattern of `watch-never-widens` and the narrowed `pool.real_time` were read later by somebody else. The first plants the
same line, and is still caught. The second changes no fault test.

## Several servers, and the two final counts

Somebody who wrote none of these read them, and ran the simulator for the first. All were accepted.

**0d700e8 counts an adopter that wakes, renews the seat, and is struck again.** The old judge was wrong. In seed 487 of
the pools, at 467cd8b, it allowed for five of ten pauses. Each of the ten held up the same seat for 0.6 to 1 s. The new
judge counts 13, all on that seat: those ten, and three that come after the old run had ended. The page is back at 15.9 s.

The new judge is more lenient, but only by a little. In 1,828 runs of the storms, ordeals and pools it counts 2,816
setbacks for 2,781, and none of those runs needs them. The planted bug `slow-second-adoption` fails the same five of 600 seeds.
**Still lenient**, as before: any blow counts, however short, and for every seat of its server. That now holds for all
the time in which an adopter gives pages back. It would be right to count only a blow that stops it, and only for its seats.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| 7443199: a cut is recorded only if it applies | Yes. It excused a client that was never cut. | Stricter. The same links are cut as before. |
| 0243f56: pages are entered again after all grabs, under leases that a read has proved | Yes. An evicted client could overwrite the next holder's entry. | Yes, and a new test wants the exact number of lost pages. The drain now waits until cut clients have heard from their servers, for at most 30 s. |
| 5f4ce59: the outsider's census wants proof of each lease | Yes. `LeaseId::check` passes until a client is told. | Stricter. An id that is counted twice still fails the run, under one of two names. A holder has 12 s to prove its lease, which is a new limit. |
| 467cd8b: the simulator has pools | Not claimed. | Yes. With one server it throws the same dice, and the judge is untouched. |
| 0094a0b: its worker asks dry servers after 20 ms | It no longer matched the real worker. | Yes. It changes the pools' workload, as the real one changed, and nothing with one server. |
| 8c8714e: a server that said Empty is judged for that | Yes. It was blamed for another's spoiled batch. | Yes. It now answers for `false_empty`, and the other still answers for its batch. |
| 403b407: `LINGER_MAX` goes from 400 to 460 ms | Not claimed. | Harder. Simulated clients and the defaults linger longer, and no deadline is derived from it. |
| b88b40a, 4eb2cab: four ordeals and three planted bugs | New. | No planted bug was changed. Ordeals 0 to 19 are the same, but later seeds now name other ordeals. |
| 212a442, 44722e4: tests of the heap and of a slow close | New. | Allocations are counted as before. The model of `OnceLock` can now be set again, as the real one can. |
| 24576b8: the guest's interfaces are renamed | No. | Only names changed. |
