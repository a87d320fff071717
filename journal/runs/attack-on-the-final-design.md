# An attack on repairs, `Empty`, the cold start and errands

By a reviewer who wrote none of the code, from commit b184b3b6 on. Each suspicion came from reading the code against [the promises](../../docs/promises.md), and was then tried in the simulator. No real processes were run.

## What broke

All nine are fixed. Each has a planted bug in [`overlaps.toml`](../../testing/planted/overlaps.toml), which names its scene.

| What a client saw | How | The fix |
|---|---|---|
| **A confirmed parcel was `Corrupt`, after a drain and no fault at all.** | A part with one copy is named after its slot. The leader moved the first leaves of a slow seal, and a later leaf got a slot that had become empty. The index had that name elsewhere, so the leader freed the new leaf as garbage. | The seal notices two parts of one name, and fails with `Busy`. |
| **An empty list, without an error.** | A guest's host missed the map with the index, and the drained server was removed. The client had only the host's map, by which the guest was garbage. | A list uses the wardens' shelves, which come with the group's record. |
| **A freed parcel could be read.** | A slow survey met a new pair, whose twin lay under a later format than the survey's map had. It took the twin for lost, and replaced it. No sweep was due for a lost copy, and a free follows the index. | A survey counts for nothing if the servers have changed meanwhile. |
| **A running job was split into two groups, without an error.** | The pool had been founded anew without its wardens' disks, so births began again. A client then closed its old group, which seemed the later one, and so made the new job's group bygone. | A close speaks for a name only within its own founding. |
| A list hid the loss of both copies. | A new leader surveyed the pairs, and then spent a second on ending its predecessor's hold. That fetched a newer map, and the old survey then vouched for a rack that had been declared meanwhile. A loss would have done as well. | Such a survey mends nothing. |
| The same. | A lost server's number went to a new server in the rack of the last copy. The second loss then seemed to be in the first one's rack. `server add --rack` had just brought that about. | A number that changes its rack has the pairs checked again. |
| The same. | A repair had discarded one copy, and the other was lost. Only a word on the first server said so, and that server was then lost or skipped. | The leader commits that mark at its next check, within 10 s. |
| A living parcel was `Gone`. | All old servers had missed the end of an addition, and the new server was silent. They had its number as reserved, which passed for absent. | A reserved number is not absent. |
| The same. | A paused node had been replaced. All servers that it listed answered, but only a server that it knew as a reservation had heard. | "All servers" includes the reserved ones, as it does when a node catches up. |

Four of these have one root: somebody judged by a map that was older than what it was looking at. `moves/storm` had missed the first because its parcels have at most three pages, so no server gets leaves in two commits.

### The options for the first

| Option | Verdict |
|---|---|
| Name a part by its stamp too | It changes the index and every lookup, for a rare case. Not built. |
| Move no leaf while its sealer has a seat | A long-lived client's old parcels would stay until it has left the server. Not built. |
| Let a seal avoid its own earlier slots | The search for slots serves many seals at once. Not built. |
| **Fail the seal** | Four lines. A repeated put goes to other servers. |

The last two fixes have a cost. While a failed `server add` leaves its number reserved, a read of a freed parcel from that number gives `Busy`, and not `Gone`. A repeat of the command or `server remove --force` ends that.

**A wrong guess.** We expected the risen parcel at the first try, but 224 runs passed. The false repair was made in some, and the next survey then found the stray by luck. The play also needs the leader to lose that server for a few seconds.

## What held

| Tried | Runs | |
|---|---|---|
| A second server falls silent and the leader fails in mid-repair, beside reads, lists and frees | 200 | No failure. |
| Cuts of the leader and of a freer during a drain, and then a cold start on present or empty disks | 200 | No failure. |
| A slow seal of a large pair during a drain | 100 | No failure. Those parts are named by their places in the tree. |
| Three forced formats in a row, after a repair | 400 | No wrong answer. In 44 runs, a distant leader took longer to free the indexes than the plays' ending allows. With 90 s, all passed. |
| A new job after all servers were formatted behind the wardens' backs, and then a cold start | 200 | No failure. |
| Reads and lists of freed parcels, while their strays return and two indexes in turn lose hosts | 300 | No failure. |
| Both servers of a pair fall silent in turn and return, beside a cut leader and brand-new readers | 300 | No failure. |
| Old disks, while a distant leader opens a group's first share | 400 | No group ended that had a parcel. |
| Disks that were saved in the middle of an earlier cold start, and restored after a drain and a removal | 300 | The same. |
| Six cold starts in a drain, three of them on old disks, beside a silent server | 400 | The same. |
| Old disks at each message of a first seal | 400 | The same, but two runs failed. See below. |

We traced one of those two. A duplicate of an old join arrived just after the disks had gone back, while the group's only server was silent. It made an empty namesake, which kept the name, as a real join would have.
By the code, both groups are then `PartlyLost`, and the earlier keeps its parcels. The oracle knows of no such join, and so fails the run. We changed neither.

These were only read, and showed no fault:

- **`Empty`.** The dates of the board's proofs, the wrap of its counter, a new server, a reserve on a server that is passed over, and an errand's open take.
- **The cold start.** An office opens only after a linearizable read, so no mover loads an index that its predecessor has replaced. A legacy outlasts a half-copied log. The group of the indexes never expires.
- **Errands.** The undoing of a cancelled claim beside a merge, a take or a resume. For leftovers: a stalled copy, a cancelled worker's length, a flush and a limit.
- **The growing table.** The closing of an annex beside a porter's claim, and a stale pointer in a survey.
- **The latest rules.** Bygone names, the close word, doubted roots, the receipt of an orderly stop, streams' notices, knocks and patient sessions, and the C library's batches.

## Doubts that remain

- A mover keeps its indexes in memory if the wardens adopt a later map in mid-term. It would free the guests that only the later index has. That needs old disks while every server with the later map is silent, which is a stated limit.
- After old disks, a group ends if its only servers were lost too. A job that joins again then finds a new, empty group, where it used to be told `PartlyLost`.
- A dead leader's CAS could open a share after its server's survey. After old disks, that group would end with a parcel in it. The CAS would have to outlast the whole restore, and no run did that.
- Two losses within 10 s of a repair can still take its mark.
