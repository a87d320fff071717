# A last test of the fixes

An independent tester tried to break the fixes that came after `e117014`, outside the connectors. The commit tested is `cf5878e`.
The later commits `f00d8dd` and `99be44b` were tested too, and then a merge of `bd564b8`, `cf3c416` and `12233ce`, here called the last merge.
Every node, warden and client was its own process, with the C library over TCP. The machine was busy throughout. RDMA was not tried.

## What was found

1. **A close destroyed the next run's parcels.** It ended an earlier run's remnant, which a new run had joined since. That took a repeated close, or a first close after an expiry. `12233ce` undoes that fix. Both cases hold on the last merge.
2. **Two servers that were formatted at the same time voted for a new group,** and a parcel on a healthy server expired under a running job. `bd564b8` fixes that. All four runs hold on the last merge.
3. **A client that wakes from a pause of 3 s can still take a restored server's pages,** which then have two holders. That happened in 3 of 23 runs with witnesses 70 to 100 ms away, and in 3 of 16 at 120 or 140 ms. The cores were busy, and the cause was not found.
4. **A new client still loses its first lease** if it reaches several servers over one link of 125 to 250 kbit/s. That also happens with 256 seats, so the scan is not the only cause.
5. **A limit that failed can beat a later one that was confirmed,** if its machine's clock is ahead.

## The fixes

| Fix | What was run | Verdict |
|---|---|---|
| A close ends an earlier run's remnant. | The first case, and two late closes. | It lost data. See the first find. |
| Wardens and commands leave age marks. | The first cases. Groups were also ended on 2 to 4 servers while nodes and wardens were killed and paused. | It holds, and no healthy server was refused. |
| A wiped server starts no group. | The first 13 cases, and 17 more. | It holds, except for the second find. |
| The undrain beside a blank region, the file's healthy server, and the tunnel on `lo`. | The first cases. | They hold. |
| A replaced region's removal is not believed. | The first case, and a true removal after all nodes had restarted. | It holds on the last merge. The first case fails on `99be44b`. |
| A join after a reboot, and an overtaken creator. | The first cases. | They hold. |
| The recount. | The first case. | It holds in 100 of 100 runs. |
| The first scan on a narrow link. | The first cases, and more servers. | It holds for one server at 125 kbit/s and for eight at 1 Mbit/s. See the fourth find. |
| The wait for witnesses. | The first cases. | It holds after a cut in 8 of 8 runs. After a pause, see the third find. |
| `key retire`. | The first cases, clients that keep dying, and a forgotten client that keeps pausing. | It holds. |
| A limit needs a majority. | Pools of 2, 3 and 4, with a clock that was a minute ahead. | It holds between confirmed limits. See the fifth find. |
| Names by CAS, and renewals that guess. | Four creators raced for 900 groups. A member 600 ms away kept 40 groups beside three wardens. | They hold. The late WRITE itself was not tried. |
| Turns for far waiters, a session's age after a cut, a removal's sessions, damage to an open parcel, the dates of marks, and a closed group's empty entry. | These were only read. | No fault was seen. |

The check by history was clean in `parcels`, `joins`, `wipes` and `operator`, once each on `f00d8dd` and on `99be44b`, for 35 to 40 s.

## The tests that were changed

These verdicts come from reading, unless they say that a planted bug was run. Those were run on `f00d8dd`.

| Change | Verdict |
|---|---|
| The outsider's `is_stocked`. | It is stricter. A dead holder's pages never count as taken for longer than before. |
| `silence_all_witnesses` allows 300 ms in place of 50. | That one limit is looser, and rightly so: only a client that believes a stale failure could meet it. The promised second is kept. `age-check-waits-for-the-dead` and the two new planted bugs of the wait were run, and are caught. |
| `pack-crates` is among the timed steps. | It is as strict. The same command runs, on cores of its own. |
| The simulator's checker of lists. | It is stricter, since only a report of damage now excuses a missing root. |
| A simulated client that is cut off takes no place in a queue. | It is a truer model, and no limit has changed. |
| Two planted bugs of undone writes also removed a second guard. | That was weaker. Each was run with its first edit alone and is caught, and `99be44b` has them so again. |
| `age-unchecked-by-the-waking-call` was deleted. | That was weaker: it was run, and survived. `99be44b` has it again with a changed script, which was not run here. |
| `age-unchecked-for-parcels`, and the two planted bugs of a closed group's entry, remove two guards. | They are weaker as planted bugs, since each shows only that the pair is needed. The first was run with one edit, and survived. |
| Five planted bugs lost a second edit or were split, and three moved to another suite. | They are at least as strict. |
| Scripts of namesakes erase a wiped server's mark, two counts of connections rose by one, and other scripts in `groups`, `foundings` and `restores` were reworked. | They are as strict. They demand the same or more. |
| The Dask test of unknown categories uses one partition. | Its demand is the same, but its workload is narrower. |
