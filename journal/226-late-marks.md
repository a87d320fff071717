# Late marks, and three rules of the checker

**Status:** the groups' entries on the servers are gone, and [the wardens decide](400-the-wardens-decide-about-groups.md). This was adopted, in `parcels/{ahead,groups,member}.rs` and the simulator's `checker/parcels.rs`. One conflict is [open](#open).

After [225](225-a-mark-travels-with-the-time.md), about one fresh seed of `parcels` in 15,000 failed over a group. Those failures had three names, and I expected three causes. There were eight.
Seeds shift with every change of timing, so the seeds 292 to 339 of `groups` now script the first, third and fourth defect, and the unwatched mark.

## Four defects of the system

| Seed and commit | What happened | Fix |
|---|---|---|
| 228044995 at 3a7f8b6, 50164484 at 5d1f7f5 | Two marked entries renewed each other while a third server was away. A word lags up to 2.25 s behind its watcher's count, so each passing added that much. | A watcher passes on the time that is really left, by its own count. |
| By reading | A watcher that stalled passed on the time that it had read before the stall. | The same. After a stall it also leaves newer marks alone. No script has such a stall, because the failpoints did not strike a warden's session with another server. |
| 3003612 at 160b6cd | A paused joiner woke, found the remnant of a group that had been made and half closed meanwhile, and marked it. The closed group came back as partly lost. | A linked entry that the survey has not seen calls for a new survey. |
| 50108272 at 5d1f7f5 | A group ended between a joiner's survey and its renewal, and the join succeeded. | The joiner hears of that end, and makes a new group. |

## Three rules that asked for more than the promise

| Old rule | Why it was wrong | New rule |
|---|---|---|
| `PartlyLost` needs some server that has lost its memory. | No member reached one server for the keep time, and a join then renewed the others (226008232 at f122ccd). The promise lets those parcels go, and forbids a list that hides the loss. | The very server that the error names has lost its memory. Or the group has had a mark, and either its time on that server may have run out or a close has begun. |
| A running member restarts the keep time even while the server is down. | A member was cut off for 4.5 s, waited out an outage, and died before it could renew (50108272). The group ended 14 s after its last renewal, with a keep time of 6 s. | An outage stops the count. It does not take back the time for which the members were cut off before. |
| The keep time runs on each server that is watched. | See [Open](#open). | At first it did not run while a marked entry was unwatched. That excused a real defect, so we took the change back. Only the script of that finding restarts the time, and fresh seeds can fail. |

The eighth cause was in the run's end. The final drain began when one server had no group, although a worker was still in a seal, and extended its group to that server (225010737 at f122ccd).
The drain now also waits until no worker is a member. No limit has changed.

## Open

**A join that missed a server is timed only where it landed.** Suppose that it marks server 0, and nobody watches that server for 6 s. The next watcher cannot tell whether the joiner left 6 s ago or just now.
In the first case, passing the time on keeps server 1's pages 6 s too long (226018997 and 50016925). In the second, not passing it on loses parcels. These options were compared on paper.

| Option | Verdict |
|---|---|
| Pass nothing on whose age is unknown, or subtract the receiver's own silence. | On time. But a job that comes back after 59 minutes of its hour, while a warden restarts, would lose parcels. |
| Stamp the mark with the node's uptime. | A new field, and a restart of that node brings the doubt back. |
| **Keep the parcels.** | The delay is at most the time that the missed entry had left. A fault may cost time, but no data. |

A close that dies half-way, beside a join that marks, can still leave a partly lost group, as [200](200-an-attack-on-groups-and-operations.md) says. A closed entry that rested for its whole keep time would tell the two ends apart, but would fill the table.
While a third entry is missing, a watcher still spares an entry that is less than a lease behind. And the token of a server that was formatted keeps a mark until a member joins. Both were found by reading. The first has since been [shown and fixed](bug-entry-a-little-behind.md).
