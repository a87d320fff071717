# A check of commit a66b351 by its history

An independent reviewer repeated [the check of 5e5ad6e](history-check-of-5e5ad6e.md) against [the same list of promises](promise-list.md), without reading the implementation.
**The check was not clean.** A distant caller still starves, and closed groups still fill the table for a moment. No run lost, doubled or corrupted a page or a parcel.

The method was the same. Up to three runs shared four cores with the probes, while builds and simulations ran on those cores at a lower priority.
The relay measured 67 stalls of the machine, and the longest lasted 0.10 s. Neither of the two runs that failed had one. Many late pages are excused after a fault, so these runs say more about data and answers than about time bounds.

## Every run

| Scenario | Clean seeds | Other seeds |
|---|---|---|
| transfers | 61701 | |
| parcels | 61702, 61800, 61811, 61822 | |
| storm | 61703, 61902 | 61820: 1 `odd_status`, which we take for a fault of the checker |
| joins | 61704, 61801, 61812, 61920 | |
| keep-times | 61705, 61802, 61910, 61921 | |
| wipes | 61706, 61900, 61911, 61922 | |
| operator | 61707, 61901, 61912 | |
| scarce | 61708 | |
| drought | 61709 | |
| waiters | 61710, 61810 | **61821: 3 `starved`** |

None of these runs was repeated.

- **A caller that is 300 ms away was refused for 5.5, 5.7 and 5.7 s** in an exhausted pool, which breaks P8. Three more runs had five greedy clients, one or two such callers, and no faults.
  Seed 1 gave one `starved`, seed 2 gave two, and seed 3 gave none, although it too had a wait of 5.2 s. The older case, in which a distant caller stops after its first page, holds.
- The `odd_status` was an `INTERNAL` that the checker's own client makes up when one wait of 20 s does not give exactly one completion. That client was paused for 36 s, from 42 ms after it submitted a write.
  The number of completions is not logged. In a probe of that scene, two waits of twelve found nothing on waking, and the next wait had the completion. All twelve transfers completed exactly once.

## The probes

| Probes | Hold | Broken | Scene is now refused |
|---|---|---|---|
| The 94 earlier probes that need no Python package | 86 | 1 | 7 |
| The ten reproducers of the last check's defects | 8 | 1 | 1 |
| 42 cases of older defects | 42 | 0 | 0 |

- **Both broken cases are one defect of the last check.** Joining and closing one name 256 times in quick succession still gives `TableFull` for a second, although no group is open. The probe had held in the last check's final run, which was slower.
- Four refused scenes make a new group on one server of two, and four add a server while another is silent. The changelog names both refusals.
- The reviewer wrote 35 more probes, and all hold. Four are the refused scenes of groups, on three servers. One reads with an old pool file beside a silent server, and 24 pause a server at a random moment of an add.
  Six try the reuse of a name, a table of tombstones, forced removals of dead servers, and restarts. One of those six failed at first because it did not repeat a read after `LeaseLost`, as G13 allows, and was corrected without a second reviewer.

Python and Dask were not tried this time, and nor was anything that the last check left out.
