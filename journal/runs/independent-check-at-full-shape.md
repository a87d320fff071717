# The independent check at full shape

Somebody who had read the contract, the documents and the public API, and none of the allocator's code, ran
[the outsider](independent-check.md) at Tidewell's shape: 640 clients of 48 threads, 25.5 M pages a second and 820 faults, with seed 1.
[Decision 247](../247-the-outsider-must-not-wait-for-a-core.md) has the causes of the failures, and the changes to the harness.

    scripts/outsider tidewell                                   # a quiet 32-core machine
    scripts/outsider --via c tidewell
    scripts/outsider tidewell --machines A,B,C,D,E,... --me N   # the same command on each host, with its own N

## What is promised, and what judges it

| Promise | Judged as | At full shape |
|---|---|---|
| 1: a page has one holder, who reads what it wrote, and is told of a lost lease first | `double_hold`, `corrupt`, `untold` | One page in 1,024 is followed, and the census counts every id. |
| 2: no page is lost, a reclaim takes at most 5 s, and a short pause or an outage costs no lease | `lost`, `late_reclaim`, `evicted` | yes |
| 3: a grab gives a real page or a true refusal, by its deadline | `wrong_page`, `false_empty`, `hung` | yes |
| 4: a returned page is grabbable within 1 s, also from an idle returner and behind stalled clients | `late_return` | yes |
| 4: a client that keeps asking gets a page within 5 s, or within 1 s if at most one other is refused | `starved` | Yes. This judge is new. |
| 4: a confirmed return or a flush holds whatever becomes of the returner | `late_return`, for a client that confirms one page and kills itself | One kill a run. `scripts/outsider --via c trials` kills busy returners, in a small pool. |
| 4: a returner takes nothing from the ring for 1 s after it begins to confirm | Only by its effect, in those trials | no |
| 5: nothing is guessed in an outage, the other servers serve, and everything is intact afterwards | `guessed`, `not_serving`, `corrupt`, `late_return` | yes |
| 5: a restarted node catches up before it gives a lease | `trials` and `changes` | no |
| 6: a parcel outlives its writer, and gives exact bytes or an error | `changes` | no |
| 6: a list is complete, and a group's pages are back within 5 s | Lists, by [a checker that was not kept](independent-check-through-c.md). The 5 s is not judged. | no |

The outsider does not try RDMA, slow links, drifting clocks or the latency of grabs.

## The runs at full shape

Each had a 32-core virtual machine to itself. Every check that is not named counted 0, and every run that finished had an exact census.
Those runs moved 25.4 to 25.5 M pages a second before the faults, and 1.9 to 2.1 billion pages in all.

| # | Product | Harness | API | Slowest reclaim, return, hunger | Result |
|---|---|---|---|---|---|
| 1 | d6481b6 | old, with evidence | Rust | 6.3, 1.5, 1.8 s | **`late_return` 4, `not_serving` 1** |
| 2 | | | C | 6.4, 0.7, 1.9 s | clean |
| 3 | | | Rust | 6.4, 1.8, 5.0 s | **`late_return` 11, `starved` 1** (a client behind the proxy) |
| 4 | | | C | | **Aborted** after 145 s. Only the end of a backtrace was kept, so the cause is unknown. The host withheld 174 core-seconds. |
| 5 | | | Rust | 6.4, 4.6, 1.3 s | **`late_return` 190** |
| 6 | | | C | 6.6, 0.8, 3.8 s | clean |
| 7 | 160b6cd | new | Rust | 6.2, 1.8 s, - | **`late_return` 149** |
| 8 | | | C | 6.1, 1.8, 1.3 s | **`late_return` 19, `not_serving` 1** |
| 9 | | | Rust | 6.1, 4.7 s, - | **`late_return` 128** |
| 10 | | | C | 6.2, 1.8, 1.5 s | **`late_return` 105** |
| 11 | | | Rust | 6.9, 1.5 s, - | **`late_return` 97** |
| 12 | | | C | 6.4, 2.8, 1.8 s | **`late_return` 44** |

In runs 1 to 6 the four proxies stood still for 58 to 95 s in all, and for up to 1.8 s at once, while the judge saw no stall. In runs 7 to 12 that was at most 1.8 s in all.

In runs 7 to 12, every late page that was printed had been returned singly, 2.1 to 2.4 s after the fleet was told to stop grabbing. The last grab of another client had ended within 0.2 s of that order.
The probe was still receiving tens or hundreds of thousands of older pages in each quarter of a second, until 2.5 s after the order.
In run 8, 36,024 runs of grabs got nothing and 13,691 got some, while one node was paused and everybody hoarded. Run 1 had 36,567 and 12,563.

## The other runs

These shared a busy machine, and used the Rust API unless C is named. `tenth` has 64 clients. Most were starved on purpose, under `nice -n 19`, to provoke old failures.

| Harness | Run | Result |
|---|---|---|
| old | small, brief and planted; small, scarcity, through C; tenth, scarcity, on six cores | clean; 17 of 17 forgeries found |
| old | tenth, scarcity twice, on three, two and one cores | **Aborted**, twice because a killed node still had its port, and once at a time limit |
| old | tenth, scarcity and famine, on six cores | **`starved` 1.** The new judge had counted the returns of clients that had just lost their leases, and no longer does. |
| waits for killed nodes | tenth, scarcity twice and famine, on three cores | **`evicted` 54, `double_hold` 28,852, `starved` 18, `not_serving` 7, `late_return` 27, `untold` 6,351** |
| also prompt proxies and pauses | the same | **`late_return` 1, `untold` 3,497.** A killed node took 45 s to end and start again. |
| new | the same, on six cores and on three | clean; **`late_return` 507** |
| new | tenth, scarcity and famine, on three cores; tenth, famine, on six; small, famine | **`late_return` 319; `late_return` 5**; clean |
| new | lull: small twice, tenth twice on six cores, and tenth on three | clean four times; **`late_return` 35** |
| new | tenth, storm, seeds 1 and 2, on three cores; small, scarcity, through C | clean |
| new, with starved nodes | tenth, scarcity three times, on three cores, twice | clean |
| new | tenth, on three cores, with kills just after every client has lost its leases | clean |
| new, at 160b6cd | tenth: famine on six cores; scarcity and famine on three, twice; lull on three | clean; **`late_return` 86** and 56; **`late_return` 9** |
| new | small, as seven shares on one machine | **Aborted**, because a format did not wait for the other nodes; then clean |

## At 029d715, on 20 machines

    keelring-outsider tidewell --machines HOST0,...,HOST19 --me INDEX

Each machine had 8 cores, and four of them were the servers. We made three runs through the Rust API, all with seed 1, and **all three were clean**.
Each had 640 clients of 48 threads, 25.4 to 25.5 M pages/s before the faults, and 820 faults. The judge excused about 65,000 late pages and 1,850 lost leases in each run.

## At 029d715, on one machine

Somebody who had not read the library's source ran `scripts/outsider tidewell` and `scripts/outsider --via c tidewell` in turn, three times each, with seed 1,
on a 32-core virtual machine that ran nothing else. **Two runs passed, three failed, and one did not finish.** No run through the Rust API passed. None was run again.
The five that finished had 820 faults each, moved 24.8 to 25.6 M pages a second before the faults, and counted 268,435,456 ids. In those, every check that is not named counted 0.

| # | API | Verdict | Violations | Cores withheld; proxies stalled |
|---|---|---|---|---|
| 1 | Rust | **None.** Stopped at the limit of 330 s. | unknown | unknown |
| 2 | C | **`FAIL (through the C library, seed 1, after 175.753 s)`** | **`late_return 1`, `not_serving 7`** | 9.8 s; 0.9 s |
| 3 | Rust | **`FAIL (through the Rust API, seed 1, after 226.155 s)`** | **`not_serving 2`** | 2.9 s; 0.1 s |
| 4 | C | `PASS (through the C library, seed 1, after 153.040 s)` | none | 2.2 s; 0.1 s |
| 5 | Rust | **`FAIL (through the Rust API, seed 1, after 237.339 s)`** | **`not_serving 1`** | 3.9 s; 0.5 s |
| 6 | C | `PASS (through the C library, seed 1, after 175.756 s)` | none | 94.3 s; 26.3 s |

The findings and the slowest times, as printed:

    2  for one, late_return: page 102289383 of server 1, freed by Some(277) at 96.878, due 97.878, refused 98.212, grabbed by Some(0) at 98.238
    3  for one, not_serving: 89 runs got nothing and 69 some from 74.325, in Cut { client: 1, server: 3 }; proxies stalled [0, 0, 0, 0] ms
    5  for one, not_serving: 26652 runs got nothing and 23225 some from 54.108, in Wiped { server: 2 }; proxies stalled [0, 0, 0, 0] ms

    2  slowest: hunger amid returns 1.826 s, of all reclaims 47.128 s, reclaims 6.518 s, returns 0.666 s, returns after an outage 0.923 s
    3  slowest: of all reclaims 31.368 s, reclaims 6.215 s, returns 0.623 s, returns after an outage 0.887 s
    4  slowest: hunger amid returns 1.002 s, of all reclaims 26.512 s, reclaims 6.792 s, returns 0.730 s, returns after an outage 0.950 s
    5  slowest: hunger amid returns 1.134 s, of all reclaims 40.452 s, reclaims 6.430 s, returns 0.673 s, returns after an outage 0.921 s
    6  slowest: hunger amid returns 1.825 s, of all reclaims 37.843 s, reclaims 6.555 s, returns 0.757 s, returns after an outage 0.913 s

Only the last 14 lines of each run were kept, cut to 220 characters, and they show no example of run 2's `not_serving`.
Run 1 was stopped before those lines were copied, so it is not known whether it hung or was slow. The Rust build had been made beforehand.
Run 6 passed on a disturbed machine: 1,118 of 194,625 runs were cut short before the faults, and 1.6% of the time was excused as stalled, against at most 0.4% in the others.
The causes of the failures were not looked into.

## At 216e394, on one machine

Both runs went through the Rust API, had the machine to themselves, and had an exact census. Every check that is not named counted 0.

| Run | Violations | Cause |
|---|---|---|
| `--seed 4 --acts storm,lull` | **`late_return` 308** | [Idle clients kept a part of each flood of pages.](../bug-idle-clients-kept-a-flood.md) |
| `--seed 1` | **`late_return` 9** | [Paused clients looked like callers that ask seldom.](../bug-pause-looked-like-a-seldom-caller.md) |

Neither had `not_serving`. We replayed the faults before run 5's `not_serving` in the model, with 160 clients. An outage of 5 s moves nearly all free pages to the absent server, since its returns collect in the clients' outboxes while the other rings are used up.
The next outage begins 2 s after that server is back, so nearly every grab then depends on it. With round trips of 40 ms to that server, no grab was refused in the next outage. With 200 ms, up to 87% were.
A seat then moves only 8,192 pages in a second, and a client does not reuse its returns while an earlier flush still waits for them.
That is a way to the symptom, but run 5 kept no record of its nodes' round trips. **So its cause is not shown,** and neither is that of the other runs' `not_serving`, of the timeout or of the abort.
[That way has since been closed.](../bug-backlog-of-a-slow-server.md)

### A fault of the judge

After those two fixes, `tenth --seed 4 --acts storm,lull` on four cores had no late return, but **`not_serving` 1**, from 23.3 s, while everybody hoarded.
The judge accepts refusals unless the servers within reach have 850,000 free pages, and it counted a dead client's pages as free 9 s after the death.
Seven clients had been killed at 13.9 s, with about 1.2 million pages on the two servers within reach. But those servers had had outages until 21.4 and 21.8 s, so no reclaim there could begin before 25.4 s.
The judge of `late_reclaim` has always allowed for such outages, and the count of free pages now does so by the same rule. This does not explain run 5, in which the last kills were only 7 s old.

## At ea04bdd8

Both runs went through the Rust API, and had an exact census. Some builds were still running beside the first. Every check that is not named counted 0.

| Run | Violations | Cause |
|---|---|---|
| `--seed 1` | **`not_serving` 1** | A client woke from a pause while its link to one server was cut, and [waited 250 ms for that witness](../bug-distant-witness-passed-for-silent.md#no-timer-until-a-witness-has-answered) before it used the others. |
| `--seed 4 --acts storm,lull` | **`late_return` 5** | [A crowd kept its stopped waiters on the list.](../bug-crowd-kept-its-stopped-waiters.md) |

A third run, of `--acts lull` with a log of every review, ended with "client 616 does not answer". The machine had run out of process ids while that run started, and a client that could not start a worker then waited for ever in silence.
That is the likely cause, but it is not proven. Such a client now says so and exits, and the director describes the threads of a client that does not answer.

## At 8cd8b781 and 6f40454a

All four runs went through the Rust API on an otherwise idle machine, and had an exact census. Every check that is not named counted 0. No other run was made of these commits.

| Commit | Run | Violations |
|---|---|---|
| 8cd8b781 | `--seed 1` | None |
| 8cd8b781 | `--seed 4 --acts storm,lull` | **`not_serving` 4, `starved` 1** |
| 6f40454a | `--seed 1` | None |
| 6f40454a | `--seed 4 --acts storm,lull` | **`not_serving` 2** |

Each violation came while at least two of the four servers were down, paused or cut off, and the one hunger lasted for 1.9 s.
That fits [the wait for silent witnesses](../bug-slow-witness-delays-a-return.md#why-one-witness-is-not-enough), which we keep because a shorter wait could give a page two holders. We read this from the schedule of faults, and did not trace the clients.
