# The checkers excused more than the promises do

**How it showed.** Millions of simulated runs passed, while reviewers found bugs by hand. Some of those bugs lay under an excuse of the checker, and others needed a fault that no storm had.

**The test.** Each narrower rule has a bug in [`mutants.toml`](../testing/planted) that it catches. The scripts named below are among the first seeds of [the suite `hazards`](../testing/sim/src/suites/hazards.rs). They assert nothing, and leave the verdict to the checker.

**The cost.** The new suite takes about six seconds on four cores.

## The simulator's rules

| What passed before | The rule now | The planted bug |
|---|---|---|
| Any fault of a client's link excused it for giving its seat up. | Somebody must have fenced the seat. | `unfenced-seat-is-given-up` |
| One overdue WRITE ended the checks of parcels on all servers. | Reads, lists and `Gone` are always judged. Only a server on which an audit has found damage may keep a group's pages. An overdue WRITE to a page excuses no damage to the records. | `damaged-parcel-is-gone`, script 4 |
| Any earlier wipe of a server excused `PartlyLost`. | The wipe must have come after the job began. | `old-wipe-is-a-loss` |
| Without the keep-alive, no read was judged, and any write could hit another holder's page. | Only a write that has outlived its session or its seat is excused, and only a read of the page that it hit last. | `wrong-page-without-the-keep-alive` |
| Ten round trips after a broken session counted as the client's own pause. | Only four count if the node restarted, the client had no other fault, and its distance was known. | `distance-is-ignored`, script 1 |
| Any fault of the server or of the watchers started the 9 s of a recovery again. | The fault stops the clock, until 1.5 s after its end. A seat that is already fenced gets only 5 s more. | `silence-ends-with-the-session`, seed 400 |
| Every struck reclaimer added a second to every seat. | Only those count that have fenced the very seat. | `resting-reclaims-keep-their-places`, script 5 |
| The pages of a paused or cut-off client were never due. | They are due as if it had died at its last renewal. | None, since a watcher cannot tell such a client from a dead one. |
| A caller with gaps of over 0.25 s could not starve. | A caller with gaps of up to 2.5 s starves if it is refused again after the limit. | `seldom-caller-is-forgotten`, script 3 |
| `Busy` was judged only for a grab of 300 ms. | A second of short grabs is judged like one long grab. | `impatient-grabs-are-no-demand`, script 2 |
| `TooFew` was never judged. | It is false if as many pages as the grab needs are overdue on one server. | `too-few-is-guessed` |
| No grab was timed. | A grab may outlast its deadline by 100 ms. | `grab-outlasts-its-deadline` |

The lab's checker now sees a caller with gaps of up to 2.5 s too, with the limit of 5 s. `a_client_that_asks_every_two_seconds_starves_too` tests that.

## The new faults

The suite `hazards` adds four faults to the storms on parcels.

- A process's own link carries only 50 to 1,250 kB a second. That excuses no fence.
- A node serves a region of another pool, server or founding. No client may change that region. The planted bug is `founding-is-not-compared`.
- Clients die, pause or are cut off between their verbs on the wait list.
- A server is wiped or turns slow, and a new client then joins a job, lists it and seals a parcel.

The checker knows one region for each server. So a stray region answers only wardens, and clients that have a seat on that server. The suite `foundings` tries new clients and commands.

## Two false alarms that the fresh seeds found

- In seed 7000652 of `pools`, one of two servers was formatted while the other served a blank region by mistake. That looks like a power cycle, so the format founded a new pool.
  New clients rightly refused the other server's old region, but the checker counted them as its watchers. The simulated operator now wipes a server that was left behind in this way.
- In seed 7100328 of `preemptions`, a preempted worker counted as asking while another worker of its client waited for a large grab.

## What is still excused

- A dead client that was ever far away gets the whole 9 s again after a fault, since only a long session counts against it. So does a page that is half moved, and a group's keep time starts again too.
- Every struck reclaimer still adds a second to the end of a group.
- The lab cannot see who has claimed a page from the ring, and a claimed page counts as grabbed. So it judges `late_return` under load only from 2 s, and one slow link excuses all of that server's pages. The simulator sees claims, and has neither excuse.
- The outsider's checker still ignores a caller with gaps of over 0.5 s.
