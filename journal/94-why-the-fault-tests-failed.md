# Find the cause of every rare failure of the fault tests

**Status:** adopted. The changes are in `testing/check`, `testing/lab`, the simulator's checker of parcels, and `crates/verbs/src/handshake/kept_socket.rs`.

## The problem

Four of six runs of the tests with real processes had failed, each in a different test. One failure was still unexplained. A test that
sometimes fails either hides a defect, or teaches everybody to ignore it.

So we ran the suite in loops for 90 minutes, on 32 cores and pinned to two, and kept the output and the history of every failure. Other
work shared the machine, whose load average was between 100 and 800. No deadline, duration or seed of a test was changed.

    cargo test -p keelring-lab --test faults --test storm --test bench
    taskset -c 0,1 cargo test -p keelring-lab --test faults --test storm --test bench

## What failed, and why

| Test | Rate | At fault | Cause | Fix |
|---|---|---|---|---|
| `running_out_of_files_costs_no_lease` | 3 of 21 | **the client** | A client at its file limit could not dial a restarted node, and lost its lease. | The client keeps its socket (f541707). |
| `an_evicted_clients_pages_wait_out_a_lease_and_then_all_come_back` | 1 of 6 | the checker | A victim let go of its pages 0.75 s after its eviction, and the checker took that for a healthy return. | The ownership table names the last holder (72d7161). |
| `storm`, with `guessed` | 2 of 4 | the harness | A replacement client connected before it knew the run's start time, so the cut link let it through. | The start time is in its assignment (f7a7cb1). |
| `storm`, with `late_reclaim` | 1 of about 40 | the harness | A client froze between a grab and its entry in the table. On waking it overwrote the true holder's entry, and marked the page free. The true holder crashed 29 s later. | The release of such a page proves no absence (b6366f4). |
| `storm`, with "there was no client_cut_one_way" | 1 of about 25 | the harness | Aimed kills happened to strike both victims of the one-way cuts just before those cuts. | An aimed kill passes over such a client (625cacc). |
| `a_slow_link_of_its_own_costs_a_client_no_lease` | 1 of about 70 | the harness | The relays ran in the test's own process. That process's threads stalled for up to 1.2 s at nice -20, while the clients' processes recorded no stall. So the links stalled too, and nothing recorded that. | Each relay is a process of its own. |
| `a_dead_clients_ledger_is_corrupt` | 3 of about 45 | the test | The damaged byte sometimes lay in a record that a checkpoint had replaced, so nothing was corrupt. An audit showed that in 17 of 400 runs. | One byte of the newest record is damaged (6d9ceaa). |
| `it_was_restored_from_a_snapshot` | once | the test | The test forged three renewals. After a freeze of 1 to 1.5 s, the client's own unanswered renewal is that very word. Three renewals failed only with a freeze of 1 s, and five only with 2 s. | The test forges a thousand renewals (d0350a6), and [the promises](../docs/promises.md#what-keelring-assumes) state the limit. |
| `parcels_are_read_exactly_outlive_their_writers_and_go_with_their_group` | twice, in one overload | the harness | Starting a process took seconds, so the time was up before every kind of fault had struck. | Each kind strikes at least once. |
| The eviction test, with `late_reclaim` | once, beside two other runs of the suite | the harness | An eviction's recorded end left out the wait for its thread to start. Two victims were told 2 s after that end. | The operation reads the run's clock when it is in force. |
| `a_giver_pauses` | 1 of about 80 | the test | The test's own thread waited for a core behind the other tests' nodes, which run at nice -20. | The thread has that priority while it is timed (c7e085b). |

Four causes are inferred from evidence, and were not seen in the failing run itself.

- For `a_giver_pauses`, we timed the same step on two full cores. It took up to 1,376 ms, of which 1,098 ms were waits for a core. With the priority it took at most 195 ms.
- For the slow link, we believe that the test's process stalls on its address space, because it forks for fifty tests at once. We did not trace that.
- For the late eviction, the lost time was not measured. The victims' notices and the return of their pages both fit an eviction that came 2 s later.
- For the file limit, we did not see who took the descriptor. The only other users in that process are the library's own channels and the harness's reads of `/proc`.

## Whose page was it?

Two wider windows of time had been [rejected](runs/review-of-changed-tests.md), because each would also excuse a healthy client's page.

| Option | Verdict |
|---|---|
| Leave a lost lease's pages on record as held | Not built. A victim also drops pages before it is told, and a paused client's pages would lose their deadline. |
| Give the victim a second name in the table | Not built. It keeps two bytes a page, but loses the time of the return. |
| **Name the last holder in every free entry** | Chosen. The table grows from two bytes a page to four, which is 1 GiB at full size. |

A page that was returned under a lost lease is now reported as `Forfeited`. The recorder keeps those absences apart, so they cannot hide a healthy client's. The
checker counts such a page from the eviction only if an operator evicted that very client. The first history proved the old guess. A victim's thread was told at 1.751 s, let go of
its pages by 1.767 s, and those pages came back between 5.3 and 6.2 s. A planted history has a healthy client's page with the very same times, and is convicted.

## A socket that outlives its connection

A broken session used to close its socket. In a process that is out of files, any thread could then take the descriptor before the node was back.

| Option | Verdict |
|---|---|
| Hold a spare descriptor, and close it just before dialling | Not built. Another thread can take the descriptor in between, and a host with a leak will. |
| **Disconnect the old socket with `AF_UNSPEC`, and connect it again** | Chosen. The descriptor is never free, and no name lookup is needed. The client does this only when it cannot get a new socket. |

In `a_client_resumes_though_another_thread_takes_every_free_descriptor`, the old client never resumes, and the new client resumes three times. A new RDMA session
also needs a completion channel, so an RDMA client that is out of files can still lose its lease in an outage. The promises say so.

## Stricter checks

| Check | Before | Now |
|---|---|---|
| Recovery beside a slow link | Any slow link started the deadline again. | It does so only if no client is near. A test also asserts the 5 s. |
| The wait after an eviction | Only the last page had to wait for a lease. | Each victim's recorded pages must wait, on each server. |
| A parcel without the keep-alive | One late write excused every parcel of the run. | It excuses only the page that it hit. |
| A group's deadline | Any process's fault started it again. | Only faults of the server, of all watchers, and of the group's members and freers do. Failed reclaimers add time as they do for a seat. |

The last two checks pass 40,000 seeds of `parcels`, and all nine planted bugs of parcels are still caught.

## Wrong guesses

- The page that was missing for 33 s looked like a slot that stayed claimed for a whole quarantine. The times matched by chance.
- The first check of overwritten pages convicted seed 19023. There a client's own late write hit a page that the client had returned and grabbed again, which the promises allow without the keep-alive.
- The first deadline for groups forgot that each failed reclaimer after the second adds a second. Three of 600,000 seeds showed that.

## Still open

In that one overload, builds at nice -8 filled the machine beside two runs of the suite, and an operator's command took over 8 s. The eviction test and the test of hostile peers then failed too, with no violation.
The evictions came too late to be judged, and the reclaim could not be checked. Both tests were left as they are, because a run that has checked nothing must not pass.

Seed 50329498 of `parcels` reports `late_reclaim` for a seat whose client is cut off again and again, but renews often enough to keep its lease. The simulator's checker takes the page for an orphan.
