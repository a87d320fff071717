# A check of commit 35f86110 by its history, on 4 and 32 servers

The checker wrote none of the product, and read its code only to explain failures.

**No page, parcel or stream was doubled, lost or corrupted, and no list was wrong.** Of 32 histories, 31 were clean. In the other, a parcel of an expired group was `Gone`, and could then be read once more.

## What was found

The first two were found before 35f86110, and are fixed there. The next three remain, and are [known issues](#the-open-bugs-have-tests).

| What users see | Cause | Outcome |
|---|---|---|
| With the usual limit of 1,024 files, `keelring format` of 64 servers failed, and advised giving up healthy ones. | All formats ran at once, and each connected to every server. | The same trial now passes. |
| On full cores and 32 servers, closes gave `Busy`, and groups ended late. | The leader's thread had a lower priority than its own warden's watchers, which took its borrowed seats for dead. Side by side, two runs lost 6 and 13 such seats, and two under `nice -n -20` lost none. | It now has their priority, and no final run had that symptom. |
| A parcel with two copies is `Gone`, and is later read with the right bytes. | We infer that a group ends server by server, and that a reader takes one missing copy for a free. Once the leader died in mid-close. Once the group expired beside a silent server, whose copy was read 0.1 s after its return. | Not fixed. We never saw it after a confirmed free or close. |
| A node is stopped while its region is blank, and starts in a new IPC namespace. It stays out of the pool. | The leader records only the runs of formatted regions, so it cannot confirm that stop. | Not fixed. The message names the cure. |
| A stream's read took 3.45 s, with a deadline of 3 s. | Each chunk gets the whole deadline. | Not fixed. |

Three kinds of lateness in the earlier trials are **not traced**. None came back in the final runs.

- Seven confirmed pages reached no thread for at least 1.5 s, in an exhausted pool of 32 on a machine that did not stall. The asking client got other pages meanwhile, and the record cannot show whether another had claimed these.
- In two runs, eight calls on healthy servers failed, and the four that we looked at were writes. The machine's load was over 60, and our relay had no priority yet.
- One grab was 131 ms past its deadline, on full cores.

### The open bugs have tests

The checker first stated these three as limits in the manual. A second reader moved them to [the known issues](../../README.md#known-issues), with tests that are expected to fail.

- **`Gone`, and then read.** The scene `pairs/reads-while-a-group-ends` confirms the inferred cause, for a close and for an expiry. In each case the leader is cut off from one server, so the group ends there last.
  The bug needs a third condition: the reader cannot promptly reach the copy that is left. [It then takes the missing root for a free](../../crates/protocol/src/client/parcels/lookup.rs), since a free marks both roots first. A group's end does not.
  All of 40 such seeds failed. All of 200 passed that had one copy, or a reader that reaches both servers.
- **The blank node.** In its test, before [the fix](../bug-current-region-stayed-out.md), it is still out after 25 s. When we ran the same steps in the old IPC namespace, the wardens formatted it.
- **The stream's read.** The manual of 325c1a76 said of parcels and streams that the `deadline` is "how long a call may take in all", and the C header still says so. So this breaks a promise.
  In its test, before [the fix](../bug-stream-calls-outlasted-their-deadlines.md), a read of 64 MiB succeeds after 5 s, with a deadline of 2 s. It is no regression, since that commit's reader also began a deadline for each chunk.

## The histories

C clients log each call before and after it, and all traffic passes a relay, over TCP. A run has 45 or 78 s of faults, and ends with a census of about 65,536 pages. The promises are those of [the list](promise-list.md), and of [two copies](history-check-of-copies.md#promise-7).

| Victim | Faults |
|---|---|
| Clients | Kills, pauses, cuts from some or all servers, slow links, late requests, evictions and limits. Two threads also return the same handles, and returns include spent, repeated and altered ones. |
| Servers | Kills, pauses, cuts, wipes, old files, orderly stops, new IPC namespaces, drains and removals |
| Racks, each an eighth of 32 servers or one of four | Kills, pauses, stops and cuts. Two are wiped just over 60 s apart. One is cut off until its copies are replaced, and all others are then wiped along with a kill of the leader. |
| Wardens | Kills, pauses, cuts, and old or empty disks. All three disks also go back while jobs keep closing and joining six names. |

The 18 runs on four servers had 525,986 calls and 722 faults. The 14 on 32 servers had 372,937 calls and 604 faults. The table counts the events that were judged, and in brackets those that a fault excused.

| Promise | Verdict | 4 servers | 32 servers |
|---|---|---|---|
| 1 | `double_hold` | 7,169,230 | 4,637,215 |
|  | `untold` | 175 | 60 |
|  | `corrupt` | 323,980 | 245,213 |
| 2 | `lost` | 1,196,032 | 919,552 |
|  | `late_reclaim` | 21,595 (16,660) | 2,483 (784) |
|  | `evicted` | 2,147 (370) | 12,166 (710) |
| 3 | `wrong_page` | 104,507 | 67,024 |
|  | `hung` | 479,179 (64) | 342,251 (118) |
|  | `false_empty` | 1,025 | 374 |
| 4 | `late_return` | 360,000 (97,874) | 388,406 |
|  | `starved` | 49 | 2 |
| 5 | `guessed` | 10,982 | 10,136 |
|  | `old_memory` | 1,070 | 1,339 |
|  | `unserved` | 245,600 (4,242) | 183,992 (986) |
| 6 | `parcel_corrupt` | 80,966 | 56,355 |
|  | `parcel_gone` | 35,513 | 20,868 |
|  | `wrong_list` | 17,614 | 12,970 |
|  | `group_ended` | 54,737 (2,810) | 40,810 (1,871) |
|  | `late_group` | 66,102 (11,797) | 27,034 (4,414) |
| 7 | `pair_gone` | 14,855 | 12,723 |
|  | `pair_unread` | 19,910 (15) | 17,553 (16) |
|  | `parcel_risen` | 22,010 | 14,656 |
|  | `gone_then_read` | 4,210 | 2,530 |
|  | `stream_corrupt` | 6,006 | 5,957 |
|  | `stream_gone` | 6,006 (282) | 5,957 (343) |
| Others | `bad_handle` | 12,529 | 9,068 |
|  | `disobeyed` | 1,381 | 722 |
|  | `odd_status` | 523,644 (2,448) | 372,106 (1,801) |
|  | `crashed` | 689 | 1,882 |

Streams' readers met 625 notices of a lost lease, and 1,600 reads and seals met a doubted stray.

**The verdicts on time are the weakest.** Nine runs shared eleven cores with other work, and the machine stalled for up to 2.6 s. Some page had an excuse for lateness for 34 to 95% of a run. Starvation was hardly judged.

## The judge

It caught all of 34 forgeries in a clean record of each size. A hidden page counts as caught if it is reported as `false_empty`, which is its name when the grab that misses it gets `Empty`.
One earlier miss showed that our rule for unwritten bytes judged nothing, and we mended it. The others were forgeries that a full pool or a put's unknown pages had excused.

These rules became looser after a run had broken them.

| The rule now | Why |
|---|---|
| A cold start begins every keep time anew. | The promises already said so. |
| A change of leader within 4 s of a group's last member costs 6 s, and not 3. | They allow an election, and the lease that had passed. |
| A seal may give `PartlyLost` after three racks were lost. | [Strays are then doubted](../631-strays-without-an-index-are-doubted.md). |
| A format is repeated while half of the other servers are down. | Its refusal is documented. |
| Two copies may be `Gone` and then read, while their group is ending. | This is the open bug above. The count of 31 is by the stricter rule. |

A second reader compared the code of those five rules with [the promises](../../docs/promises.md). The histories were not judged again.

| The rule | Do the promises allow it? |
|---|---|
| A cold start | **Yes.** They said so at 24c1a698, before this check. The judge adds 3 s for the election to their 3 or 30 s. |
| A change of leader | **Yes, but the rule is wider.** They allow the time without a leader, and only as much of the lease as had passed. The judge always gives 6 s, so it can excuse up to 3 s too much after an early change. |
| A seal's `PartlyLost` | **Yes, but the rule is wider.** They need all copies of an index to be lost along with the leader, and [the guide](../../docs/parcels.md#how-it-works) names only seals on a server that was silent meanwhile. The judge checks neither. It excuses every seal once three racks have been wiped, however far apart. |
| A repeated format | **They say nothing of it,** so no promise is weakened. The refusal is deliberate, but the manual stated it only for `remove --force`. It now does for a format too. The judge repeats up to 12 times on that message, without checking that half of the servers were down. |
| `Gone`, and then read | **No.** The only sentence that allowed it was added at 89148063, after 24c1a698, and is now a known issue. Promises 6 and 7 do not forbid it in so many words, but every documented cause of `Gone` is final. The stricter rule is the right one, and one history of 32 fails. |

**Our own mistakes** spoiled several trials. Wiping server 2 also deleted the files of servers 20 to 29. Relayed nodes lacked `--relayed`, our formats raced those of the wardens, and a client's wait for a completion ran out during a pause of 35 s.

## The short cases

Of 132 cases of earlier bugs, 125 hold. Five of those ran on the stand-in for RDMA at a6199805, and the others at 25d3c779. We repeated 115 of the 132 at 35f86110, with the same outcomes.
Eleven Python programs try what users had asked for, and all held at 25d3c779.

| Case | Outcome |
|---|---|
| `restarts-put-a-reclaim-off` | It fails, and is a known issue. |
| `reference-of-another-pool` | It fails, and is outdated. Such a reference gives `Unreachable` by design. |
| Three about retired keys | Skipped, since they speak an older wire. The project has its own tests of retired keys. |
| `full-btrfs-reads-as-zeros` | Skipped, since its file system could not be made. A node now refuses btrfs. |
| `free-large-parcels-at-once` | Not run. A seal would now write its 64 GiB of zeros. |

## The manual

We compared the shortened manual with that of 24c1a698. No promise was lost or weakened. Four small limits had been dropped, and are back.
They concern `LeaseLost` in a parcel's call, a reference to an unknown server, a lone voter's disk, and a blank server that no warden has seen formatted.
Three more were only in the journal or lacked a row: a lost index, a forgotten close, and file systems that hide a restore. [The 29 older known issues](the-29-known-issues.md) have their own page.

## Not checked

- Histories on RDMA, through Rust or Python, or with more than about 15 clients at once.
- An upgrade, a chosen lease, a team's limit, a machine that is restored with its RAM, and repairs of more than a few dozen MiB.
- No bug was planted in the product to show that these runs would meet it.

## A census that came too early

`changes --upgraded` failed its census in a fresh clone: a dead job's group still had 1,703 pages 14 s after the deaths, and the audit found them free a moment later.
We first suspected the leader's checks, which come every 10 s. But `status` showed that a group without members had lost only 4 s of its keep time in the 17 s since the wardens restarted.

Wardens that adopt an upgraded pool let keep times stand still for 30 s, as they do when they have forgotten something, and each killed leader prolongs that. The guide to upgrading now says so.
The script had passed only where its drains were slow. It failed in three of the four runs whose drains ended within 29 s, and in none of five slower ones.

It now waits until keep times run, and fails if that takes 30 s more. The census and its limits are unchanged, and a second reader agreed. It then passed 16 runs of 16, in which keep times ran from 34 s at the earliest.

## The repeat after the last fix

We repeated the check on 304f9c23, which has the last change to the product, with seed 2916 and the five looser rules. The judge caught all 34 forgeries at each size.

| Pool | Clean histories | Calls | Faults |
|---|---|---|---|
| 4 servers | 18 of 18 | 556,764 | 716 |
| 32 servers | **13 of 14** | 464,153 | 618 |

Nothing was doubled, lost or corrupted, but **one group ended late.** Its keep time was 7 s, and its last member was evicted from 18.5 s. One of its parcels was still read, with the right bytes, at 33.5 s.
That member closed its client at 26.2 s, so we infer that the keep time began only then. We did not prove that, and do not know whether 304f9c23's extra calls to the wardens caused it.

On the same code and an idle machine, one run of `scripts/outsider tidewell --acts storm,lull --seed 4` passed, with no stall and no violation.
