# A check of commit 8cd8b78 by its history

An independent tester repeated [the check of 688eb8f](history-check-of-688eb8f.md) against [the same list of promises](promise-list.md), without reading the implementation.
**The check was not clean.** No run under load lost, doubled or corrupted a page or a parcel, but four of 31 had a violation. Set scenes showed six known issues, of which one loses data and one gives a wrong answer.

The checker was unchanged. It recorded 923,095 calls, and caught all 24 forgeries with seed 884021. The runs shared four cores with the probes, and with builds at the lowest priority.
In the standard scenarios the machine stalled for up to 0.27 s, some page had an excuse for lateness in 35% to 94% of a run, and only 54 events were judged for starvation. So these runs say more about data and answers than about time bounds.

## Every run

| Scenario | Clean seeds | Other seeds |
|---|---|---|
| parcels | 884001, 884006 | 884011: 2 `unserved` |
| joins | 884002, 884007, 884012 | |
| keep-times | 884003, 884008, 884013 | |
| wipes | 884009, 884014 | 884004: 2 `group_ended` |
| operator | 884010, 884015 | 884005: 1 `hung` |
| transfers, storm, scarce, drought, waiters | 884016 to 884020, in that order | |
| Machines and region files are restored | 884022, and 884023 with lopsided distances | |
| The key is changed | 884024 | |
| No warden runs | | 884025: 2 `unserved` |
| Twelve callers wait from 200 ms away | 884026 | |
| An operator's commands, with each grab's wait for a core measured | 885245, 885246, 886248, 886249, 886250 | |
| Kills, pauses and restarts on the stand-in for RDMA | 889242 | 888242 did not start, because it used a relay. |

None of these runs was repeated. The causes below were read from the records.

- **In run 884005, a grab with a deadline of 60 ms took 387 ms, which breaks P3.** The client's other threads ran on time, and no stall was measured then. The cause is unknown.
  It did not recur in the five measured runs, nor in three set scenes. One grab in those runs waited 73 ms for a core, so the shared cores may be to blame.
- In run 884011, a restarted node had not caught up, so two reads of parcels that were gone got `Unreachable`. The documents say so, but it falls short of L8 and S1 as the list has them.
- In run 884025, a holder's read and write on a healthy server failed 1.1 s after its own link had healed, while the other two servers had been silent. That fits the known wait for witnesses, and breaks L8.
- In run 884004, a list said that a group was partly lost. An earlier join of that name had failed, and had probably made a group that then expired on one server. The documents allow that, and the judge counts only joins that succeed.

## The probes

Of 75 set scenes, 69 hold. They cover most of the rows that the scenarios do not judge: B10, L12, L13, T6, T7, G14, S3, S4, O10, O11, C1 to C5, and X1 to X5. The six others, and one older case, show known issues.

| Promise | What was seen |
|---|---|
| L1, G4 | **Ten pauses of 1.5 s, which were 20 ms apart, cost a client its leases and its parcel.** The client was 50 ms from its servers. With 0.3 s between the pauses, it kept them. |
| G8 | **A freed parcel could be read after an instant restore** of its server's machine, in both scenes that tried it. |
| G5 | A keep time of 10 s took 19.9 s, with a new warden and another server silent. |
| L8 | With one of two servers silent, a client that woke from a pause got no page for 2.0 s. |
| P10 | `connect` took 4.8 s beside one server that was 0.5 s away. |
| B3 | A dead client still had its pages after 30 s of restarts, in the older case `restarts-put-a-reclaim-off`. |

The known issues with narrow links, distant callers, brief watchers, a single return, a long lease and two holders after an instant restore did not show in one scene each. That does not rule them out.

Of the 132 cases of older defects, 123 hold, with those for Python, the stand-in and a full tmpfs. Four fail, and five were skipped.
One failure is in the table, and `reference-of-another-pool` gets `Unreachable`, as the changelog says. `unset-limit-comes-back` and `flushes-starve-a-waiting-grab` stop in their own scripts, and mended copies hold.
One set scene was run again because its relay had not started. Nobody else has reviewed those three changes.

Eight random walks of faults and commands agreed with a model, and the three older Dask cases hold. While 18 Dask workers were killed, 30 joins and shuffles had the rows of pandas, and one raised the documented error.

## What was not tried

The five skipped cases need btrfs, over 1,500 threads or an older wire. Spark, DataFusion, the Rust API itself, real RDMA, several machines and Tidewell's full size were not tried either.
Nor were the known issues that concern Dask, a stranger on a relay's port, a witness that has become slow, unwatched servers, or many deaths in a row.
