# A later review of groups and parcels

An independent tester tried to break [promise 6](../../docs/promises.md#sharing-pages) at commit b976c560, and the fixes to groups and parcels that came after 216e394.
Nodes, wardens and clients were the unchanged programs, each in its own process on one machine, over TCP. Clients used the C library. RDMA, the other bindings and `audit --repair` were not tried.

## What was found

Each of these repeated, and went away when its trigger was left out. This record describes commit b976c560, and not what has been fixed since.

| # | What happens | The cause |
|---|---|---|
| 1 | **Parcels are lost after restarts alone.** All nodes restart, and one is later than the keep time. The job keeps trying to join and is refused, while its parcels expire on the other servers. Without a warden, a parcel can also expire although every join succeeds. | Joins take a node that has not caught up for silent, but watchers count the keep time there. |
| 2 | **A list is empty without an error.** The only two servers that know of a group's loss are removed in good order at the same time. That happened in 8 of 8 runs with the operator 2 or 20 ms away, and in none of 14 on bare loopback. | Each removal counts on the other's entry. |
| 3 | **A parcel goes within its keep time,** if a join that misses a server lands on the heartbeat of an earlier mark. That takes 65,536 heartbeats, and then has a chance of 1 in 65,536. The script aimed at it. | The earlier mark's date is never erased. |
| 4 | A new group says `PartlyLost` without any fault, if a near client joins and closes the name while a distant one creates it. | The creator links entries that have been closed meanwhile. |
| 5 | **A parcel on a healthy server goes within its keep time.** The only record that named its entry was lost in another server's reboot. A join that misses the parcel's server then leaves no mark, and even confirms a longer keep time. | A join heeds only those silent servers that a surviving record names. |
| 6 | A run gets `PartlyLost` because of an earlier run's remnant, and closes its group. The next join gets that remnant, with the same error and the earlier run's parcels. | A close leaves the other group of that name alone. |
| 7 | A group's count of pages stays too high or too low after a broken session, in 4 of 88 runs. | The recount does not notice two moves that cancel out. |

## Random runs

- **Short runs of jobs.** In 54 pools of two to four servers, for one to four minutes each, jobs rejoined close to the end of their keep time. Nodes were killed, paused, cut off, wiped, removed and added, with and without a warden. A model checked each list and read. It flagged the sixth finding, a few errors that followed a real expiry, and empty lists in three pools of two servers. In the case that was traced from each of those three, the group had lost every server that had it.
- **Races.** In 14 pools, six processes joined, sealed, listed, read, freed and closed two names, in about 73,000 calls. They were killed, paused and delayed, while nodes restarted or were replaced. The checker flagged only the fourth finding.

No read gave wrong bytes. Every page came back at the end, and every audit passed.

## The fixes since 216e394

| The fix | How it was tried | Verdict |
|---|---|---|
| [A node that is behind answers for no parcel](../bug-stale-node-answers-for-parcels.md) | Run | It does what it says, but causes finding 1. |
| [A removal keeps what it knew](../bug-removal-forgets-what-it-knew.md) | Run for a mark and a loss, and read for the rest | It holds for one removal at a time. See finding 2. |
| [Dated marks](../bug-dated-marks-ended-groups.md), and [late ones](../bug-late-behind-an-unwatched-mark.md) | Run, also with 1,500 groups | They hold, but for finding 3. |
| [An entry that is a little behind](../bug-entry-a-little-behind.md) | Run | It holds. |
| [A mark that is lost with its server](../bug-mark-lost-with-its-server.md) | Run, with a wipe and a removal by force | It holds. Finding 5 is a neighbouring gap. |
| [A closed group's entry](../bug-new-group-took-a-closed-groups-entry.md) | Read, and run in random races | Finding 4 gives the same false error in another way. |
| [The recount](../bug-broken-session-miscounts-a-group.md) | Run | It holds for a quiet group. See finding 7. |
| [Tombstones](../bug-tombstone-went-untold.md), [resting entries](../bug-closed-groups-filled-the-table.md), and [a seal after a close](../bug-seal-took-a-close-for-a-loss.md) | Run | They hold. |
| [Parts below lost links](../bug-parts-outlive-their-root.md) | Run, with freers that live and that die | It holds. |
| [Many small parcels](../bug-small-parcels-came-back-late.md) | Run with 30,000 parcels and a local warden | It holds. A distant warden was not tried. |
| [Searchers without a spare seat](../bug-searchers-waited.md), [dead freers after a repair](../bug-dead-sealers-and-freers.md), and the repeat of a renewal that lost to a watcher | Read | Nothing was shown. |

## The tests that changed

| The test | Verdict |
|---|---|
| `close-ends-a-named-stranger` and `ended-member-keeps-a-twin` (run) | **Weaker.** Each now also plants `closed-groups-entry-is-taken`, which seed 958 catches by itself. Today the earlier seeds 478 and 455 catch them, but they would count as caught without those. In their old forms both survive the suite `groups`, so no script there notices if those guards go. |
| `parcels-believe-a-stale-node` (run) | It is new, and is caught. Its second edit alone is caught by `groups`. Its first edit alone survives `foundings`, and was not tried on other suites. |
| `tombstones-fill-the-table` (read) | It now switches the clearing of expired tombstones off. No planted bug is left for the rule that a close's tombstone gives way. |
| `removal-forgets-an-entry` and `twins-stay-apart` (read) | They plant the same bugs as before. |
| The simulator's checker of parcels (read) | It is stricter. Damage or a rollback excuses only that server, and only a wipe since the job began excuses `PartlyLost`. |
| The suites `groups` and `parcels` (read) | The old scripts are unchanged, and `parcels` draws the same numbers. The new scripts take over some seeds beyond the old usual range. |

## Leads that were not followed

- A renewal that is repeated after losing to a watcher does not check again that its entry is linked. A member that has just seen a close could therefore close an entry of the next group.
- A mark that has no date yet is taken away without renewing an entry that is up to 2.45 s behind.
- While a remnant and a newer group of one name both live, a join that reaches only the remnant succeeds, and does not renew the newer group.
- An idle group is not extended to a server that replaces another. In a pool of two, one orderly replacement and one reboot therefore leave no trace of the group.
