# A check of commit 6f40454 by its history

An independent tester repeated [the check of 8cd8b78](history-check-of-8cd8b78.md) after the last fixes, against [the same list of promises](promise-list.md), without reading the implementation.
**The check was not clean.** Three of 30 runs under load had violations, but none showed a doubled or corrupted page, or a lost parcel. One older case lost a lease, and a known issue still gives a wrong answer. No failure was shown to come from the changes since 8cd8b78.

CI was building on the same machine, and the load average was near 280 on 32 cores for the first minutes. The checker's relay stalled for over a second in six runs, and once for 11 s. Some page had an excuse for lateness in 40% to 94% of a run.
The checker was unchanged, and recorded 789,490 calls. **It caught only 21 of 24 forgeries** with seed 995021: it did not report three late pages as late, and gave other verdicts instead. So these runs are weak evidence for B3, B6 and G5.

## Every run

| Scenario | Clean seeds | Other seeds |
|---|---|---|
| parcels | 995001, 995011 | 995006: 1 `unserved` |
| joins | 995002, 995007, 995012 | |
| keep-times | 995003, 995008, 995013 | |
| wipes | 995009, 995014 | 995004: 5 `odd_status`, 4 `late_group`, 24 `unserved`, 49,152 `lost` |
| operator | 995005, 995010, 995015 | |
| transfers, storm, scarce, drought, waiters | 995016 to 995020, in that order | |
| Machines and region files are restored | 995022, and 995023 with lopsided distances | |
| The key is changed | 995024 | |
| No warden runs | | 995025: 3 `unserved` |
| Twelve callers wait from 200 ms away | 995026 | |
| An operator's commands, with each grab's wait for a core measured | 995245, 995246, 995248 to 995250 | |

None of these runs was repeated.

- **In run 995006, a healthy member's close of its group gave `Busy` after 3 s, which breaks L8 as the checker judges it.** Another member had just been killed in the middle of two seals. The close did take effect.
  In a set scene with ten moments of the kill, two closes waited for 4 s and one of those gave `Busy`, after which a second close succeeded. Commit 8cd8b78 did the same. The documents say that a sealer's claim is awaited, but the known issues did not list this.
- In run 995004, the format of a wiped server was refused, because a second server was down and the third was cut off during the command. The checker does not try again, so that server stayed blank, later commands were refused, and the census could not connect and counted every page as lost.
  The audit found the other two servers sound, with all their pages. Groups outlived their keep time beside the blank server, which breaks G5 and fits a known issue. The refusal's message is older than these fixes. This run says nothing about B2 on the blank server.
- In run 995025, a holder's transfers on a healthy server failed a second after its own link had healed, while the other two servers had been silent. That breaks L8, and is the known wait for witnesses, as in run 884025.

## The probes

Of 75 set scenes, 69 hold. **The train of pauses that cost a client its leases and its parcel at 8cd8b78 now holds.** Five scenes fail as they did before, and show known issues.

| Promise | What was seen |
|---|---|
| G8 | **A freed parcel could be read after an instant restore** of its server's machine, in both scenes that tried it. |
| G5 | A keep time of 10 s took 20.2 s, with a new warden and another server silent. |
| L8 | With one of two servers silent, a client that woke from a pause got no page for 2.0 s. |
| P10 | `connect` took 4.7 s beside one server that was 0.5 s away. |

The sixth held before. A holder was served 1.28 s after a restart beside a silent server, which breaks L9. Single reads took up to 0.27 s then, so the busy cores are the likely cause. It was not repeated.

Of the 132 cases of older defects, 114 hold, eight fail, and ten were skipped. `restarts-put-a-reclaim-off` (B3), `reference-of-another-pool` and `unset-limit-comes-back` fail as before, and the two mended copies hold.
The other five held at 8cd8b78. To look for a regression, each was then run on both commits at once. Some of those pairs had a lighter load, and they do not cancel the failures.

| Case | The failure | The pairs |
|---|---|---|
| `frees-hold-renewals-back` | **A busy client lost its lease, which breaks L1.** | Both commits held in two pairs. |
| `slower-server-is-not-kept-in-reserve` | 652 of 2,498 grabs were refused, which breaks L8. | Both held in three pairs. |
| `many-lists-at-once` | It did not end in 180 s. | Both held, in 75 s before and 78 s now. |
| `seat-generation-wraps` | It did not end in 180 s. | Both held, in 102 s before and 111 s now. |
| `one-hiccup-stops-a-fleet` | Too few reads succeeded to set it up. | Both held in one pair. |

The busy machine is the likely cause of all five, but that was not shown.

Eight random walks of faults and commands agreed with a model, and the three older Dask cases hold. While 19 Dask workers were killed, 14 joins and shuffles had the rows of pandas, and two raised the documented error.
The Python package was built from commit 66c9ffc, which differs only in tests and the journal.

## What was not tried

Nothing ran on RDMA or its stand-in, which leaves out five cases and one run. The five other skipped cases need btrfs, over 1,500 threads or an older wire. Spark, DataFusion, the Rust API itself, several machines and Tidewell's full size were not tried either.
