# A check of commits 7660b615 and c55ed1bf by their history

These commits have groups on the wardens, homes, a new ledger, a new transaction and a new event loop. The checker wrote none of that.

**Under random faults no page was held twice, lost or corrupted, and no list was wrong.** Reading the code found one way to lose parcels. Three lesser defects showed too. [All are fixed](#after-the-fixes).

## Defects

| What users see | How it was found | Cause |
|---|---|---|
| **Lost parcels.** A lone warden restarts on a disk that was saved 16 s into a keep time of 20 s. The job had run again since. Its parcels are gone 9 s into their keep time. | Reading, and then real processes | A join that changes no share leaves no trace on a server, so the old countdown goes on. |
| Only the leader is cut off from a server. First seals there fail after 30 s, and dead jobs' pages stay, although two wardens reach that server. | A history, and then a short case | A leader never gives way to a warden that reaches more. |
| A forced format is killed and run again, and a second warden starts at once. In about one pool of three, the wardens then govern the founding that is gone, for the 60 s that we watched. | An older case, with a warden added | Not traced. The new warden joins the old one, which makes no cold start. |
| A dead client's 4 GiB are back after 10.7 to 11.7 s from 50 ms away. Commit 6a707ae7 took under 10 s in three runs side by side. | An older case | The reclaim begins at the same moment, and gives 220,000 pages a second in place of 262,000. |

## The histories

C clients log each call before and after it, and all traffic passes a relay. Each run has 45 s of faults, and ends with a census. Three to five ran at once on four to seven cores of a busy machine.

| Pool | Runs | Faults |
|---|---|---|
| 3 servers, 1 warden | The ten scenarios of [the earlier checks](history-check-of-6f40454.md) | As there |
| 3 servers, 3 wardens | 10 | One warden, mostly the leader, is killed, paused, cut off, wiped or given an old disk. Two or all restart. All lose their disks. |
| 8 to 12 servers | 6 | Those of clients, servers, single wardens and the operator. One pool is exhausted. |

The 26 runs had 644,781 calls and 1,254 faults, and 17,402,620 events were judged.

| Promise | Events judged, and in brackets those that a fault excused |
|---|---|
| 1 | `double_hold` 11,927,409; `untold` 241; `corrupt` 311,962 |
| 2 | `lost` 1,998,848; `late_reclaim` 55,963 (48,606); `evicted` 3,628 (498) |
| 3 | `wrong_page` 140,169; `hung` 591,943 (209); `false_empty` 2,017 |
| 4 | `late_return` 1,024,599 (79,875); `starved` 46 |
| 5 | `guessed` 19,472; `unserved` 311,786 (5,774) |
| 6 | `parcel_corrupt` 105,493; `parcel_gone` 64,611; `parcel_risen` 30,943; `wrong_list` 24,505; `group_ended` 73,693 (2,123); `late_group` 71,759 (30,863) |
| Commands, statuses, crashes | `disobeyed` 1,568; `odd_status` 640,919 (4,003); `crashed` 1,046 |

In most runs some page of a server had an excuse for lateness for 70 to 90% of the time, so the verdicts on time are the weakest. Starvation was hardly judged.

The judge caught all of 24 forgeries. It now excuses a join, a list, a close or a first seal while the wardens have no majority, and for 2 s of an election. It lets keep times stand still for as long as [the promises](../../docs/promises.md) say.
In a pool of over four servers, a client may take a new lease without being told, if it held nothing under the old one.
Nine records were judged again by the documents' stricter rule, that a cut costs no group while its member reaches the wardens. That found nothing more.

Four runs were not clean.

| Run | Verdict | Traced to |
|---|---|---|
| 12 servers | One seal was refused. | The product: the leader that is cut off. |
| All wardens lose their disks | 12,711 pages missed the census. | A documented limit. They were in parcels, whose keep times stand still for 33 s. That scenario's census now begins 20 s later. |
| The same | One first seal got `GroupEnded`. | A documented limit. The disks were lost between the join and that seal. |
| Three wardens | A client died of `SIGHUP`, with what follows from that. | The checker. The client was paused just as the shell that had started the run ended. Judged as a kill, the record is clean. |

## The short cases

Of 132 cases from earlier bugs, 123 hold, 4 fail, and 4 were skipped. The one that frees 64 GiB was not run. Five checks of what users had asked for hold too, among them a team's limit and a replaced pod.

| Case | Outcome |
|---|---|
| `distant-warden-reclaims-late`, `survivor-of-an-interrupted-format` | They fail, as above. |
| `restarts-put-a-reclaim-off` | It fails, and is a known issue. |
| `reference-of-another-pool` | It fails, and is outdated: such a reference gives `Unreachable` by design. |
| Three about retired keys, and one about btrfs | Skipped. The first three speak an older wire, and the last could not make its file system. |
| `flushes-starve-a-waiting-grab` | It first failed by a race of its own, since the grab now ends before the returner hears of its return. It holds with that mended, and the same limit. |
| `short-lived-clients-end-no-group`, `dead-sealers-pages-stay`, `group-late-behind-an-unwatched-mark` | They hold with a warden, but were about its absence, so they now show little. |

Twenty further cases needed a warden in their set-up, and have their faults and demands unchanged.

## After the fixes

At 8cf80aad, a cold start begins every keep time anew, a leader gives way, and a leader notices a new founding. The cases of those three defects hold, the last in 30 pools of 30. The distant reclaim takes 10.5 s.
12 more runs with new seeds were clean, with 420,058 calls, 563 faults and 8,918,962 events judged.

At 4519a676, 11 more runs were clean, with 9,418,212 events judged. The cases of all four defects hold there, the distant reclaim's too.

## Where the documents promise less than the design set out to

- Two copies, with repair and a drain that moves parcels, are not built. A client cannot choose a longer lease than the pool's.
- A decision lasts only while most voters' disks are current, so a lone warden's old disk is believed. After such a loss every group is `PartlyLost`, and one without a share is forgotten.
- Keep times also stand still while the leader reaches under half of the servers, and after an election. Since the fix, a cold start begins them anew, after 3 s or 30 s.
- A dead member that had a seat on a silent server can keep its group until that server answers.
- After a cold start, which is any restart of a lone warden, lists and closes wait until every server has answered.
- A member that is cut off from the wardens, and from the servers that the leader reaches, loses the whole group, and not only its pages on those servers.
- The 5 s hold up to about 100,000 parts. The older limits on leases, recovery and distant callers stand, and so do the README's known issues.
- `promises.md` still says that recovery needs any running client. In a large pool that client needs a seat on the server, as `homes.md` says.

## A second reading of the groups' tests

[The plays](../410-plays-replay-the-groups-faults.md) judge safety more strictly than the scripts that they replace. Spark's `damage` check has its fault and its demand still. These changes were weaker at c55ed1bf.

| Test | What it lost |
|---|---|
| `removal-beside-lossy-groups` | The operator's slow link, which was the fault. |
| `a_killed_end_of_a_group_can_be_run_again_without_a_warden`, `a_region_that_was_replaced_does_not_answer_for_a_removal` | Both were deleted, and nothing replaced them. |
| `ending_a_group_spares_a_namesake_in_a_region_that_the_pool_refuses` | It accepts any error. |
| `narrow-wardens` | The client on a narrow link, which had to keep its lease and its own group. |
| `found_a_smaller_pool` | Half of its seeds may be stuck. |
| The storms' log of parcels | A rollback of any server excuses a group's end. A troubled watcher of any server begins every group's allowance again. |
| Plays with restless wardens | They allow a second keep time, so only the steady variants test the 5 s. |
