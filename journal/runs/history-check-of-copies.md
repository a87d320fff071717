# A check by history of two copies, drains and repairs

The commits 1cb5cc94 and 46d86180 have two copies, parcels that move, and a table that grows. The checker wrote none of that, and read the code only to explain failures.
All runs shared three to six cores of a busy machine, over TCP.

**No page, parcel or stream was lost, doubled or corrupted, and no freed parcel came back.** One older case failed once, and one node's end is unexplained.

## What is open

| What was seen | How often |
|---|---|
| A forced format is killed and run again, and a second warden starts at once. Ten seconds later, `keelring limit` failed or named another founding. The case did not keep the message. | In 1 of 30 pools at 1cb5cc94, and in none of 6 at 46d86180. It may be the rest of [an older defect](history-check-of-groups-and-homes.md#defects). |
| A node that the checker had frozen never answered again, and was gone later. Its log has nothing. The shell that had started the run ended at about that time, which may have sent a signal. | Once, at a389573e. The checker now reports such a node's exit status. |

## The judge had not heard of moves

At a389573e, `scripts/outsider changes` reported 75 `double_hold` and 75 `untold`. A separate script found the same 75 in the record. They are all the pages of one parcel, which was sealed on server 3 at 74.7 s.
That server was drained, removed at 81.4 s, and added with a new region. The page numbers were lent again from 84.7 to 92.1 s. All 620 reads that got the parcel had the right bytes, up to its free at 134 s. So the judge was wrong.

| Rule | Now | Compared with before |
|---|---|---|
| A living parcel's page is not lent. | It may be, if that very server was being emptied between the seal and the grab. | The same wherever nothing could move. Plain pages get no excuse. |
| A parcel may be gone after its server's loss. | After a drain of its server, any other server counts, and the drained one no longer does. | Stricter for the drained server. |

Two unit tests hold these rules against drains of the wrong server and at the wrong time. The workload, the faults and the seed are unchanged. Both runs since have passed, with 1.7 million calls.

## Promise 7

`scripts/outsider changes --copies` takes 155 s, and is a job of its own in CI. It has five servers in four racks, three wardens, and four client processes that are killed and paused throughout.
A fifth client keeps about 700 parcels and four streams, and replaces some all the time. The run has these steps:

1. Fill half of the pool with parcels of 16 KiB, and free seven of eight.
2. Drain and remove a server. Kill the leader in mid-move, and then its successor.
3. Stop all wardens, and read everything with a new client.
4. Destroy a rack of two servers, and kill two leaders in mid-repair. List the group while the rack is gone.
5. Stop a server until its copies are replaced, bring it back, and read every freed parcel.
6. Restart a server with old memory, format it, and repeat step 3. End with a census of all pages.

**A repair is judged without the pool's own books.** An inspection freezes each rack in turn, and reads all of the fifth client's data. An inspection just after a loss must fail, or the run fails.
A leader counts as being in mid-move once its sockets have sent a MiB in a moment. That hit four leaders in each of the three whole runs.

| Promise | Verdict | Events judged |
|---|---|---|
| Two copies survive a server or a rack. A drain loses nothing. | `parcel_gone`, `stream_gone` | 148,394 and 2,237 |
| They can be read meanwhile, within 3 s. | `unreadable` | 102,496 |
| Reads need no warden, even after a move. | `needs_wardens` | 17,803 |
| Reads give the right bytes. | `corrupt` | 283,495 |
| What was freed, or was once `Gone`, is never read or listed again. | `parcel_risen` | 21,774 |
| The second copy is back within 60 s. | `late_repair` | 9 |
| Puts and appends go on within 10 s of a loss. | `unserved` | 9 |
| A list of a group with only pairs is complete. | `unlisted` | 2,138 |
| Small parcels can fill half of the pool. | `table_full` | 3 |

Those three runs passed: seed 1 through Rust and seed 3 through C at 46d86180, and seed 2 through C at 1cb5cc94. Each then caught all of eleven forgeries of its record.

**Wrong guesses.** In the first trials the list after the rack's loss was refused. We blamed a cold start, and then a fresh declaration of racks. In fact our own workers had sealed single copies into that group, so the refusal was right.
Another trial mixed a client of 46d86180 with wardens of 1cb5cc94. They have one wire version, but the puts with two copies that we looked at gave `Busy`, and the pool filled up.

`server add` takes no rack, and a removal forgets the old one. So until `server rack` has run and the leader has parted them, both copies of a new parcel can lie in one real rack. The run waits 3 s there.

## Promises 1 to 6

The method is that of [the last check](history-check-of-groups-and-homes.md#the-histories), with [the same list](promise-list.md). Its judge now lets a parcel leave a draining server.
Fifteen scenarios ran at each commit, with 3 to 12 servers. All 30 runs were clean. They had 979,792 calls and 1,409 faults.

| Promise | Events judged, and in brackets those that a fault excused |
|---|---|
| 1 | `double_hold` 17,181,286; `untold` 182; `corrupt` 552,176 |
| 2 | `lost` 2,392,064; `late_reclaim` 57,460 (40,656); `evicted` 4,642 (523) |
| 3 | `wrong_page` 236,900; `hung` 883,121 (158); `false_empty` 1,411 |
| 4 | `late_return` 1,082,410 (69,240); `starved` 123 |
| 5 | `guessed` 38,737; `unserved` 461,077 (6,693) |
| 6 | `parcel_corrupt` 130,689; `parcel_gone` 82,353; `parcel_risen` 37,002; `wrong_list` 32,453; `group_ended` 96,257 (2,393); `late_group` 99,387 (56,281) |
| Commands, statuses, crashes | `disobeyed` 5,894; `odd_status` 967,088 (12,921); `crashed` 1,269 |

Some page had an excuse for lateness for 38 to 91% of a run, so the verdicts on time are the weakest.

Of fifteen cases of older defects, all held but the one above. Eleven short programs in Python try what users had asked for, such as two losses in a row. All hold at 46d86180.
At a389573e two had failed: Ctrl-C waited for 30 s, and leaving a job raised `Unreachable` for servers whose copies had been replaced.

## Not checked

- `keelring upgrade`, a chosen lease, an orderly restart, many puts in one call, RDMA, and repairs of more than about 50 MiB.
- A keep time for each share has only the older rules, which allow either behaviour.
- With two copies: cut links, wardens' old disks, a full pool, and streams in a paused process.
- The forgeries show that the judge can fail. No bug was planted in the product to show that the run would meet it.

## Added later: a drain after an upgrade

`scripts/outsider changes --upgraded` upgrades the pool of `testing/format-7`, and replaces its four servers under load. Seed 1 was clean, with 188,080 calls, 12 killed clients and 5 leaders killed in mid-move.
Its first trial had no violation either, but failed because it lacked a time without wardens for one forgery. The simulator's `moves/drain-after-an-upgrade` passed 64 seeds. The author of both had read the code.

In both trials one removal took 28 s, although no page was left for the last 20. One slot of the table was still in use. By the code and the times, that was a dead sealer's claim in its quarantine.
