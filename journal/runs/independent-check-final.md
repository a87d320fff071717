# The final independent check

Somebody who had read the documents and the public API, and none of the allocator's code, checked the promises through the C library.
The last fix to the product was **c83dcf3**, and the check was repeated there.

**At c83dcf3 the small runs were clean, but no run at full size was.** In both full-size runs of that code, no page was held twice, corrupted, lost, late or guessed, and no client was evicted.
Both failed on slow grabs, and one also on refusals (finding 4). Two grabs of an earlier run are unexplained (finding 7). The check also made one promise narrower (finding 1).

    scripts/outsider --via c tidewell                      # 640 clients x 48 threads; a quiet 32-core machine
    scripts/outsider --via c small
    scripts/outsider --via c small --acts storm,storm --seed 4
    scripts/outsider --via c small --acts brief --plant
    scripts/outsider --via c changes --seed 1              # and seed 4
    scripts/outsider --via c trials

## What is promised, and what checks it

| Promise | Checked by | At full size |
|---|---|---|
| 1 to 5: one holder, nothing lost, a prompt and true answer, returns within 1 s, no guessing | [The first checker](independent-check.md#what-is-promised-and-how-it-is-judged) | yes |
| 6: a parcel outlives its writer, and gives exact bytes or an error | [`changes`](independent-check-of-the-client.md#what-was-checked) | no |
| Every form of transfer reads what was last written, also after a write that timed out | `changes` | single pages only |
| A limit and a drain bind within 1.5 s, and an evicted client succeeds in nothing | `changes` | no |
| Adding, draining and removing a server, and changing the key, cost no page | `changes` | no |
| A node with an old or empty region answers nothing until it is formatted | Both checkers | empty only |
| A flush or a confirmed return brings reused pages to the ring | `trials`: a busy client in a nearly full pool confirms, and kills itself at once | no |
| A client with nothing to return is served while others reuse | `trials`: it must get 64 pages within 1 s | no |
| A restarted node gives no new lease until it is confirmed | `trials`: a server that was removed by force comes back while the others are frozen | no |
| `server remove --force` needs every other lending server | `trials` | no |
| A client that is out of files keeps its lease through a restart | `trials`: four threads take every descriptor while all nodes restart | no |

RDMA, Python, C++, streams, registered buffers, slow links, the limits of groups and the time at which a group's pages come back were not checked.

## How the check reaches C

With `--via c`, the script installs the library, and builds both checkers against the installed `keelring.h` and `libkeelring.so`.
[A thin layer](../../testing/outsider/src/through_c/mod.rs) gives the C calls the names of the Rust API, so the workers, the faults and the judges are the same as before.
Every client call goes through C, the census included. Formats go through the Rust API or the command, because C has no such call.
The [trials](../../testing/outsider/trials/run) are C programs. The test suite builds none of this.

`KEELRING_LEASE_LOST` does not name the lease. The layer reads the server from the message, and finds the lease with `keelring_check`.
So it would miss the loss of a lease that never gave a page.

The checks can fail. `--plant` falsified the record of a C run in 16 ways, and `changes` in 10, and every forgery was found in every run.
Three trials have a control that leaves out what the promise depends on, and each control shows the loss.

## Every run

The full-size runs each had a 32-core virtual machine to themselves. The others shared a busy one. The commit is that of the product.

| # | Commit | Run | Result |
|---|---|---|---|
| 1 | 9463a8a | small | **`untold` 7,533** (finding 3) |
| 2 | | two storms | **`untold` 1,372, `not_serving` 1** (findings 3 and 2) |
| 3 | | brief and planted; `changes`, seeds 1 and 4 | clean |
| 4 | | trials | **Two of six flush trials failed** (finding 1). One control could not be staged (finding 6). |
| 5 | 6800043 | 36 killed returners, with their statistics printed | **15 failed** (finding 1) |
| 6 | | small, two storms, brief and planted, both `changes` | clean |
| 7 | | the removed server, 4 times, and its control, 22 times | clean, but two controls could not be staged (finding 6) |
| 8 | | **tidewell**: 2,060 M pages, 820 faults | **`hung` 82, `double_hold` 1, `guessed` 2** (findings 4, 5 and 7). The census was exact. |
| 9 | | 48 clients that wake in an outage, with replies in their sockets | clean |
| 10 | bea2034 | 48 killed returners | **23 failed** the first wording of the promise (finding 1) |
| 11 | | tenth, three times, on three or four cores, with the layer of run 8. Each time 126 clients wake just after a node has died. | **`hung` 7, 6 and 7** (finding 4), and no `guessed` |
| 12 | c83dcf3 | small, two storms, brief and planted: 4.7 M pages | clean |
| 13 | | `changes`, seeds 1 and 4: 2.6 M calls | clean |
| 14 | | trials, with the second rule of finding 1 | **One flush trial failed**: 3 of 12 were prompt. |
| 15 | | trials, with the third rule | Clean by that rule, which is weaker. Of 12 kills each, 12 and 11 were prompt after a flush, 9 after a confirmed return, and none in the control. A newcomer waited 12 ms at most. |
| 16 | | tenth, three times, as in run 11 but with the mended layer, and with half of the nodes frozen and not killed | clean |
| 17 | | 1,008 clients that wake while a node is frozen, on two cores for each 16 clients | clean |
| 18 | | **tidewell**: 2,039 M pages, 820 faults | **`hung` 120** (finding 4). Every other check counted 0, and the census was exact. |
| 19 | | tenth, `--acts scarcity,scarcity`, on three cores at a load average of over 200 | **`evicted` 6, and `double_hold` 2,621** (finding 8) |
| 20 | | the same, with the change of finding 4 | **aborted** (finding 8) |
| 21 | | the same, on all cores | clean |
| 22 | | **tidewell**, with that change: 2,022 M pages, 820 faults. The host withheld 1,051 core-seconds. | **`hung` 13, `not_serving` 15** (finding 4). Every other check counted 0, and the census was exact. |

## The findings

1. **A returner could die with pages that it had confirmed, and it still can.** The promise said that confirmed pages are free whatever becomes of the returner.
   They did reach the ring, but the returner's own refill took them back, at times before the call had returned. After a kill they came back only with the reclaim, about 4 s later.
   No page was lost. Since 3f343d9 a flush cancels the demand of earlier refusals, and [the promise](../../docs/promises.md#the-two-returns) now allows the rest. **That narrows the promise, and the original promise is missed.**
   The pages of the last call were affected in 3 of 36 kills before that change, and in 1 of 48 after it.

   Nobody outside can tell such a page from one that a flush has left in the reserve, so the trial was made weaker twice, and [its reviewer](review-of-changed-tests.md) does not count it as being as strict as before. Its first rule wanted every returned page within 1 s.
   The second wanted that in half of the kills, and failed with 20,000 free pages, where most of a reserve comes from the ring. The third wants every page within 9 s in every kill,
   and the pages of the last 20 ms within 1 s in half of the kills.
2. **Promise 5 had an exception that its row did not state.** In the storm, the only servers that were up had restarted, and nobody could confirm them. Clients without a lease were refused, as designed.
   The row now says so. Since c78b1ea the judge excuses exactly those refusals, and counts them: there were 23 and 26 in the later storms.
3. **`untold` was the layer's fault.** In C, a deferred return can be the call that reports a lost lease, and the layer threw that answer away. It now records the answer.
4. **`hung` is open.** Part of it was the layer's fault. For each of a woken client's 300,000 lost pages, the layer took a lock that its grabs took too, and wrote an event. It now takes no lock, and writes one event for a lease.
   The old layer showed `hung` in all three of run 11, and the new layer in none of run 16.

   Run 18 still had 120 grabs that were too slow, by up to 1,082 ms in the five that were printed. Those five came while holdings grew, and the workers grew their own arrays of handles inside the timed call.
   The promises do not bind that time, so the workers now grow and touch their arrays first. Run 22 then had 13, in 13 different clients, by up to 854 ms.
   But its machine was short of processors: it moved 14 M pages a second before the faults, where runs 8 and 18 moved 25.5 M, and their hosts withheld only 6 and 29 core-seconds.
   The judge cannot see a core that the host withholds. That may explain the 13, and also `not_serving`, whose five printed cases were clients behind the proxy. We did not show it.
   **The next step is to run `tidewell` on a quiet machine, through C and through Rust.** Runs 18 and 22 had printouts added, and no other change.
5. **`double_hold` fits a fault of the judge.** Two threads of one client seemed to overlap for under a millisecond. The judge paired grabs with returns in the order in which their runs began.
   With reuse, a run that began first can get a page last, and that pairing then invents such an overlap. Since 3a68516 the judge uses the order of the answers, which still shows every overlap that the record can prove.
   Run 18 had 43 pages that were got out of order in that way, and no overlap. The record of run 8 was not kept, so this cause is an inference.
6. **A control could not always be staged.** Between the node's start and the freeze, the warden could tell the node of its removal, and `server confirm` then rightly refused. The trial now freezes the others first.
7. **`guessed` is open.** In run 8, two grabs gave a page of a server whose node had been killed 1.01 s and 1.86 s before they began. The promise allows 1 s.
   The first client had been stopped for 4.1 s, and woke 0.1 s after the kill. We do not know whether the second had been stopped. The faulty layer of finding 4 was overloading the woken clients at that time, but an overload should not open a validity window.
   Neither page was seen to have a second holder, although only one page in 1,024 is followed. Runs 9, 11, 16 and 17 tried to provoke this with about 1,800 wakings, and none did. Nor did it recur in runs 18 and 22.
8. **Runs 19 and 20 starved the harness.** They were attempts to provoke `hung`, with 3,100 threads on three shared cores. In run 19 the harness fell 2 s behind its script, and each of the five evictions that were printed
   struck a client behind the harness's own proxy. The judge counts such a client's pages as held twice. A starved proxy is a cut link that the judge does not know of, but we did not prove that this was the cause.
   In run 20 the harness started a node before the killed one had let go of its port.
