# The wardens believe their log exactly when the marks prove it

## The problem

Three bugs came from one mismatch between what the marks proved and what the wardens concluded. Each was seen on real processes.

| What happened | What the wardens said | Why |
|---|---|---|
| One machine of three rebooted, with a server and the only warden. | Every group was `PartlyLost`, although every pair was whole. | A new share waited for no mark. So even a proven log might lack a share on the blank server. |
| Two nodes of three swapped their addresses. | `doctor` passed, and a new group was confirmed with one mark. | Any answer that was not a usable region counted as a server that had lost its mark, and such a server counts as written. |
| A warden was stopped and copied right after one server of two was formatted. | Every group was `PartlyLost`, and so was each new one. | `format` returned before the new region had a mark, so one server of two could not prove the copy. |

## The decision

1. **A share is opened only once half of the servers have its mark.** So is a share that begins to take single copies, or pairs. A proven log then knows all that a lost server had, and flags only the groups that had something there.
2. **A proof does not clear an earlier doubt.** Wardens that go on without a proof mark the servers anew. Those marks say nothing of a server that they have yet to survey, so the doubt lasts until that survey. A provisional map leaves no mark, and so leaves the question open.
3. **A server counts as written only if its region is known to be gone.** That is so after a reboot, or if the region is being formatted, is poisoned or is removed. Another server, another pool, another version or a damaged header may all stand in for a region that comes back, and a cold start waits for them as for silence. The list used to name the doubtful answers. It now names the certain ones.
4. **`format` waits up to 2 s for the first mark,** as `server add` does.

| Option | Why not |
|---|---|
| Believe a proven log, and leave shares unmarked | A list then hides a loss. `groups/unmarked-share` shows that with `share-leaves-no-trace`. |
| Wait for the marks in every request for a share | That was the first draft. Each client's first seal would then need half of the servers, even into a share that is open. |
| A new field for the proof | The log is positional, so old directories would not open. Two stored `bool`s became enums instead, whose first two variants have the same bytes. |
| Read an old log's `true` as the new proof | Its leader opened unmarked shares. The replay would also count other revisions than the servers have, which passes for an old disk. |
| Let a format leave a mark itself | A decision may count the server as blank meanwhile, and the older mark would then vouch for a log that lacks it. See `FORMAT_LEAVES_A_MARK` in [712](712-a-model-of-the-plain-cold-start.md). |
| Doubt every log that is not proven | Every power cut would need `group accept-loss`. |

**The cost.** A group's first seal on a server waits for one more round trip to half of the servers, and fails while most of them are silent. We did not time it.
Two scenes had made such a seal, and were changed: `groups/most-servers-down` and `foundings/successor-beside-a-reservation`. No design has both. If that seal succeeds, and its server and the disks' last writes are lost, all that is left equals a pool in which it was never made.

## What is left

If the wardens restart while half of the servers have no mark, nothing proves the log. Every group that it has is then flagged when a blank server is given up. That includes a pool of two with one reboot.
A copied log is in the same position for about half a second after an automatic format of half of the servers. Both give an error, and never a short list.

## What nobody can tell apart

In the first run, the power fails at noon, and the wardens restart on their own disks. In the second, most wardens' disks are snapshotted at noon, and a job then makes the group `x`.
Every server that has its mark or its share loses its memory, and the snapshots are restored below the file system. Every disk and every server now has the same bytes in both runs.

A join of `x` sends the same request in both. In the first run `x` is new, and its list must succeed with no operator. So it succeeds in the second, and is empty.

A member that has kept running is different, because it names its group by an id. The wardens do not know that id, so it gets `GroupEnded`. If it joins again by name, it is a newcomer: the wardens keep no record of closed groups, so a forgotten one looks like one that was closed.

## Tests

The scenes are `groups/pairs-outlast-a-cold-start`, `groups/cold-start-beside-an-unused-server`, `groups/unmarked-share`, `groups/half-is-no-proof` and `groups/member-outlives-all-proof`. The last two guard what held before this change too.
`only_a_proven_log_knows_what_an_unsurveyed_server_had` checks the order of cold starts, and `cold_starts.rs` has the swapped nodes and the copied log.
