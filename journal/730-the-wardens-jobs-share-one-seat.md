# The wardens' jobs share one seat

**The problem.** While clients had every seat, a closed group's pages stayed away for all 45 s that were tried. That bug [had been fixed](bug-group-ends-without-a-seat.md) by clients that lent their seats when no seat at all was free.
Then each server got [a seat for the wardens](bug-full-seats-stopped-every-repair.md), which only moves used. It was free, so no client lent its own, and whoever ended the group never looked at it.

Reading found two more ways to be left without a seat. A leader that dies in the wardens' seat leaves it in quarantine for 30 s, which only an end could borrow, and each such end began the quarantine anew. And a round of moves keeps the seat for 5 s.

**The decision.** Every job of the wardens [takes its seat in one way](../crates/protocol/src/lease/join.rs). It tries the wardens' seat, then a free one, then one in quarantine. If there is none, it watches the wardens' seat for 2 s.
A mover that has the only seat leaves it for 50 ms after each second, between two loads.

| Option | Verdict |
|---|---|
| A seat for each job | It changes the layout, and a crash still leaves each in quarantine. |
| A queue in the leader | Every warden frees orphans, and a dead leader's seat is in no queue. |
| A move in a borrowed seat, under a reclaimer's lease | Its pages would be given back after 500 ms, while its WRITEs may still land. |
| End the wardens' quarantine early | Without the keep-alive, a late WRITE could hit the freed memory. |

**Why a seat in quarantine may become LIVE.** Its new holder writes only to memory that it claims afresh, and leaves the seat in quarantine again. If it dies, its reclaimer takes it for a client's, and with the keep-alive frees the older claims too.
That is at least 2 s and a lease after the last renewal of any earlier holder, whose WRITEs have by then landed or lost their session.

**Figures,** in simulated time and with a quarantine of 4 s. A leader died in the seat at 1.3 s, and the seat was reclaimed at 5.5 s. The drain went on at 9.7 s before, and has now ended by 8 s. With the default quarantine, it had to wait for 26 s more.

**What is left.** A dead warden keeps the seat for 4 s. A mover gives way only between loads, and a distant leader's load of many groups takes seconds. A seat that is borrowed more often than once in a quarantine keeps its dead holders' claims for as long as that goes on.

**Tests.** The first three scenes of `suites/groups/room.rs`, each with a planted bug. The second passed with its bug at first, since it allowed more time than the simulator's quarantine.
