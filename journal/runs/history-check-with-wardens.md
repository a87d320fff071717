# A check of commit 76758b37 by its history, with three wardens

The checker wrote none of the product. It took the promises from the documents, recorded what C clients and operators' commands sent and got under faults, and judged that record.

**No page, parcel or decision was lost, and no answer was wrong or stale.** Two older cases had regressed, and both hold with the fix that became c53986e1. Two grabs were late on overloaded cores.

## The new promises

These come on top of the 22 verdicts of [the earlier checks](history-check-of-6f40454.md). The figures count judged events at 76758b37, of which none was broken.

| Promise | Judged by |
|---|---|
| Unwritten bytes read as zeros, in a page or a parcel, also after a failed write. Padding overwrites no write of the same list, another thread or a queue. | `not_zero`: 28,910 reads |
| A confirmed limit is never lost, and no command shows an older one. That holds with killed, paused and cut-off wardens, and with empty, old or damaged disks. | `stale_limit`: 1,296 answers, of up to 40 limits each |
| The same holds for an addition, a drain and a removal. | `stale_servers`: 97 answers; and `disobeyed` |
| Without a majority, no change is confirmed. | `no_majority`: 17 commands |
| Commands survive the failure of one warden of three. | `undecided`: 1,370 commands; 19 more were refused while a majority or a server was out |
| A restarted warden catches up and votes again, whatever its disk. | `unhealed`: 16 looks |
| A power cut of everything keeps the servers, limits, drains and removals. | One scene |
| A dead warden, or a lone one with an old disk, gives no old limit while only a server that missed the new one answers. | One scene |
| One warden of three answers nothing. After `warden remove` it has even the limit that it missed. | One scene |
| A warden with an old disk and pool file harms no newer server, and does not bring a removed one back. | Two scenes |
| A node that was paused during its forced removal learns of that, although the wardens restarted. | One scene |
| A blank node lends again by itself, across restarts of the wardens. | One scene |
| Grabs, new clients and reads of parcels need no warden. A command then fails in about 10 s, and names the warden. | One scene |
| An evicted client stays out after the wardens lose their disks. | One scene |

**Not judged:** VMClock and the refusal of remote clients, a deleted region, trains of pauses, the transfers' window as such, a warden's full disk, torn writes and lost syncs, standbys and five voters, more than four servers, RDMA, Python and the engines.

## The histories

Each node, warden and client was a process, and all traffic passed a relay that could cut each link alone. Two operators kept setting limits, and three kept reading them. Another added, drained and removed a fourth server, whose node restarted on its old memory after a forced removal.
The programs had the `ci` profile. Each run had 35 to 45 s of faults, on two cores that other work shared. In all, eight runs made 292,180 calls.

| Scenario | Faults, beside those of clients | Result |
|---|---|---|
| `majority` | Two or three wardens are killed or paused. One forgets what only it and the paused leader know. | Clean |
| `old-disks` | All wardens get old or empty disks. A leader is cut off together with one reader. | Clean |
| `everything` | Faults of wardens, while servers restart, freeze, are cut off, wiped or given old files | Clean |
| `zeros` | Faults of servers, under partial writes and seals of dirty pages | Clean |
| `transfers`, `parcels`, `wipes` | As in the earlier checks | Clean |
| `operator` | As in the earlier checks | **Two `hung`** |

Those two grabs took 109 and 152 ms, where 105 ms are allowed. The cores stalled 23 times in that run, for up to 1.5 s, but no recorded stall covers either grab.
Full cores are the likely cause, and a [stated limit](../../docs/promises.md#what-can-only-be-late). That is not shown, and the run was not repeated.

A ninth run, `minority`, struck one warden at a time. Its `server add` was refused 101 times, because the checker had started a relayed node without `--server`. Commit 325c1a76 refuses that too. Its other verdicts were clean.

With the fixed library and the nodes and wardens of 76758b37, a second seed ran on four cores. `minority`, `majority`, `old-disks`, `everything`, `zeros` and `wipes` were clean over 242,013 calls, and the nine scenes held again.
`storm`, `joins`, `keep-times`, `scarce`, `drought` and `waiters` were not run, so the histories say little about starvation.

Ten forgeries of a clean record, at least one for each new verdict, were all caught.

## The cases of older defects

Of 132 cases, 114 held, five failed, four skipped themselves, and nine were not run. Only their set-up changed: a warden starts before a command that needs one, and nodes have `KEELRING_NEVER_RESTORED=1`.

| Case | At 76758b37 | At 325c1a76, a release build | With the fixed library |
|---|---|---|---|
| `join-beside-a-slow-server` | **Regression.** `Unreachable` after 30 s, in three of three runs. | Held once | Held in five of five |
| `caller-300-ms-away-starves` | **Regression.** No page in 5 s, in four of four runs. | Held in three of three | Held in two of two |
| `slower-server-is-not-kept-in-reserve` | 241 of 2,500 grabs were refused on crowded cores. It held on quieter ones. | Held | Not run |
| `restarts-put-a-reclaim-off` | Failed, which is a known issue. | Failed | Not run |
| `reference-of-another-pool` | `Unreachable` in place of `Gone`, as the changelog says. | The same | Not run |

In both regressions, a round trip grows after the client has connected. The table shows the seconds that a call took after such a change, from one run each.

| Call | Round trip | 325c1a76 | 76758b37 | Fixed library |
|---|---|---|---|---|
| The first join of a group | 0.3 s | 7.4 | 26.0 | 9.3 |
| The same | 0.5 s | 9.3 | `Busy` at 30 | 13.6 |
| The second read of 1 MiB | 0.3 s | 12.2 | 12.2 | 12.9 |

**That read is still slow.** It takes 0.6 s if the link was as far from the start. The likely cause is that the transfers' windows keep their old idea of an empty round trip, but that was not traced.
The join also took only 8.1 s with the fixed library and the planted bug `queue-passes-for-distance`.

Three cases about a retired key skip themselves because they speak an old wire, as at 325c1a76. `full-btrfs-reads-as-zeros` could not make its file system.
The three cases for Python and the five for RDMA were not run. Nor was `free-large-parcels-at-once`, whose seals would now write 64 GiB of zeros.
The five cases that put a node's files back still hold. They restore no machine, so they say nothing about VMClock.
