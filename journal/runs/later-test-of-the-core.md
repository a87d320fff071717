# A later test of the fixes to the core

An independent tester tried to break the fixes to the ring, the leases and the transfers that came after `b976c56`. The commit tested is `e117014`.
Unless a row says otherwise, every node and client was its own process, with the C library over TCP and a relay that delayed, stalled or cut each link. The machine was busy throughout.
A restore wound a stopped node's files and shared memory back, as `testing/known-issues/restored_machines.py` then did. RDMA was not tried.

## The fixes

| Fix | What was run | Verdict |
|---|---|---|
| [Hung writes wiped the serials out](../bug-session-survived-a-restore.md) | The first case, with 12 to 24 channels. | It holds in 5 of 5 runs. |
| The serials are checked at each read. | A write was undone at once. The holder then read 1 to 512 pages, at once or after up to 480 other writes. | It holds in 8 of 8 runs. `b976c56` gives the old bytes. |
| No check may condemn a healthy server. | 72 threads made a million transfers in 100 s, with deadlines from 0.3 ms. Links stalled and were reset, nodes were paused and killed, and clients were paused. | No lease was lost, no read was wrong, and the audits passed. |
| A session is checked again after 700 ms without traffic. | A client was paused or cut off across a restore. | It holds after a pause, but not after a cut (find 3). |
| [Distant witnesses](../bug-distant-witness-passed-for-silent.md) | The first case, at 300 and 500 ms. | That holds in 4 of 4 runs, but finds 1 and 2 are beside it. |
| The time that `connect` takes | The first case. | It takes 2.8 s at 300 ms. One server at 900 ms still costs 9 s, as the journal says. |
| [A slow server's backlog](../bug-backlog-of-a-slow-server.md) | 48,000 pages were returned in an outage, and the server came back 200 ms away. | 299 of 300 grabs were served, and no page had two holders. After a confirmed return without grabs, the ring had every page. |
| [False `Empty`](../bug-renewal-hid-a-take.md) | The first case, at 150 and 250 ms. | It holds in 8 of 8 rounds. One further run stopped in its set-up. |
| [A near caller behind a distant one](../bug-seldom-and-distant-callers-starve.md) | The first case. | Waits are at most 0.5 s, but the fix causes find 4. |
| Crumbs for distant waiters | Eight callers at 300 ms for 30 s, and one at 250 ms behind a rival at 20 or 30 ms. | Waits were at most 3.2 s. Three runs do not show that such waits are always short. |
| [The searcher on a narrow link](../bug-searcher-starved-the-calls.md), and the mark of a seal's last step | Nothing. | They were only read, and look right. |

## The finds

1. **After a cut of its own network, a client used a restored server.** It was only 5 to 50 ms from the witnesses, which were up. It took a page that another client held, or read a freed parcel, in 8 of 9 runs.
   An attempt that had failed during the cut made each witness count as down. The library of `750cb3b` holds in 10 of 10 runs up to 140 ms.
2. **After a pause of 3 s, a client did the same from 70 to 140 ms,** in 5 of 7 runs. A witness whose session had ended unnoticed got only one round trip. The library of `750cb3b` holds in 8 of 8 runs up to 120 ms, and in one of two at 140 ms.
3. **A session whose link was cut for 0.9 to 1.2 s survived a restore unchecked,** and took over 500 pages of another client. That showed in 8 of 10 runs at 0.9 s, and in 3 of 16 at 1.1 or 1.2 s.
   Each post into the dead link counts as use of the session, and so hides the gap. A trial build in which only replies count held in 9 of 9 runs.
4. **One caller at 150 to 300 ms starved behind one near client,** without any fault, when 1,000 pages came back every 0.8 to 2 s. It waited for over 5 s in 10 of 13 runs, and once for the whole 45 s. `b976c56` showed that in 4 of 10 runs.
   With a return every second and a caller at 300 ms, it is new. The near client has always been on the list for 225 ms when a batch comes, so it never yields. A trial build without that rule had waits of at most 4.7 s there.

## Are the changed tests as strict as before?

| Test | Verdict |
|---|---|
| `silence_all_witnesses` | **It is looser for a new client,** which now has 1,050 ms in place of 300 ms. The fix needs that, and the journal records it. The limits for the poisoning and for a resume beside a dead witness are as strict, and a resume within 300 ms is new. |
| The rest of `restores.rs` | No limit or assertion is weaker. Half of the seeds of `undo_only_a_finish` are harder. Two new scripts gave every old script other seeds. With `COUNT` set back to 14, the suite passes on the old seeds too. |
| `shortages.rs` | It is as strict. Scripts were only added, and the old ones keep their seeds and numbers. |
| `outlast_groups` in `run/lifecycle.rs` | It is the same if the members leave within half of the old limit. **Otherwise it is looser,** by up to half of that limit. The reason in its comment is sound, but the tester found no entry in the journal for it. |
| `fabric/channel.rs` | It is as strict. The check's READ suffers the same faults as the rest of its list. |
| `restored_machines.py` | The old case is fixed, as the second row above shows. The new one shows what is left, and fails as expected. |
| `starving.py` | Its removal left only a simulated case. The same load passed one run of 30 s here, and `750cb3b` has the file again. |
| The planted bugs `no-lease-check`, `age-checked-after-join` and `no-batch-is-overdue` | They plant the same bugs as before, and are caught. |
| `serials-unread-on-resume` and `serials-unread-after-lapse` | **Both survive,** since the check in each read now hides them. In `750cb3b` they remove that check too, so no script tests the check after an absence by itself. |
| `distant-waiter-skipped` | **It survives.** In `750cb3b` it no longer takes a distant waiter's precedence away, and no other planted bug does. |

The first five verdicts come from reading, except where they name a run. The library of `750cb3b` was run against the nodes of `e117014`.

## Leads that were not followed

- A second lapse in the middle of an age check is forgotten when that check ends, so the next check runs beside the work.
- Beyond round trips of 350 ms, a lapsed session is checked only beside its work. Two runs at 400 ms held.
- A backlog was not tried under a limit, during a drain, or with several servers.
