# A visit of two round trips

**Status:** adopted, in [`moves.rs`](../crates/protocol/src/lease/moves.rs) and [`pace.rs`](../crates/protocol/src/lease/pace.rs). It needs [451](451-workers-get-pages-at-the-claim.md). The aim of 30 ns a page is missed.

## The problem

At the peak a client made 50 to 60 round trips a second, and Redis's clients make 17. Each visit had a scan, a draw, a claim, a commit and a finish, and the ledger's segments cost a few more.
An idle client made 19 a second on four servers, because its scan was a list of its own. Four leases need only 8.9.

## Which steps can share a list

Each step of a move needs the reply to the one before, so a move takes four lists whatever we do. Only different moves can share them. The designs differ in what stays open between two visits, which are 0.45 s apart.
Call the pages that the fleet moves in that time a *period*. At the peak that is 4.2% of the pool, and with 82% held the ring has about three periods.

| Design | Lists a visit | Open between visits | Verdict |
|---|---|---|---|
| Tickets drawn ahead | 3 | tickets | A prototype saved 6 to 9%. |
| The same, and the finish waits for the next visit | 2 | tickets, and committed gives | On paper. A whole period of free pages is hidden, and a return takes 0.9 s of the 1 s of promise 4. |
| Every step waits for the next visit | 1 | tickets, claims, and committed gives | On paper. It hides as much, and a slot is a hole for three periods, which is all that the ring has. |
| **Takes commit, and slots are claimed, a visit apart** | **2** | open takes, and FILLING slots | No page is hidden, since an open take's pages are in a reserve anyway. A slot is a hole for one period or two. |
| The slot's CAS is the commit of a give | 1 | FILLING slots | On paper. A reclaimer would have to fence every slot, which is another protocol. |

The chosen design has no fast path. A *round* commits what is open and draws, and then finishes and claims. A shallow ring gets two rounds in a row, which are the old four lists.
A closing client and a reclaimer run rounds back to back, which replaced their own way of drawing ahead.

A ring is deep if it lasts for 2.25 of the client's visits. Holes count toward its depth, so the counters overstate it by about a period. That gives hysteresis for free, but a surge meets holes a little before the counters show a dry ring.

At first, any two gives within a second made a client claim slots ahead. One bulk return is several gives, so it left dozens of holes, and an asker at a nearly dry ring was late (seed 385 of `turns`). A series of gives must now have lasted for 150 ms.

## What each change gained

These are round trips a second for each client, in the simulator's model. `steady` has 32 clients at Tidewell's rate, and `wide` has 128 at a quarter of it. Both have four servers.

| Change | `steady` | `wide` |
|---|---|---|
| No ring counts as deep; the scan rides already | 41.5 | |
| Claims stay open | 30.6 | |
| Segments are claimed on the commit's list, and freed on the finish's. A deep lane has 4 batches, not 16. | 25.5 | |
| No compaction while claims are open. A quarter more slots than the largest recent give. | 21.8 | 34.1 |
| An unused slot is kept for as long as the ring allows, not for 0.65 s | | 32.5 |
| Up to a quarter of the vacant slots may be claimed ahead, not only the layout's slack | 21.4 | 26.7 |

The floor of this design is 17.8. The rest are gives that exceed their slots, takes between two ticks, and takers that draw a hole. With other traffic, open claims gave 22 in place of 44 in `step`, 39 in place of 68 in `large`, 50 in place of 59 in `bursts`, and nothing in `scarce`.

It has a price in bytes. A ledger that is no longer compacted restates more in its ordinary records, so a page costs 27 bytes on the wire in place of 23.6. The reserves' peak was 3.9 to 4.0% of the pool in place of 3.8%, and 4.2% in place of 4.0% in `bursts`. We did not find out why.

An idle client makes under 9.5 round trips a second on four servers. The detector leaves its READs with the session, and the next list that reads the counters takes them along. Its timer fires only if no list has come.
Also, the clients of a fleet that started together distrusted each other for 34 s, and all read every seat meanwhile. A client now distrusts a newcomer for no longer than it had run itself.

## A reclaim from afar became slower

On real sockets, a warden 50 ms away took 10.7 to 11.7 s for a dead client's 4 GiB, and 9.5 s before. The simulator showed nothing. Through the relay a large commit often takes two round trips, so the link's allowance binds, and it wavers.
A commit was now limited by it twice: when its slots were claimed, and when they were filled. The allowance also reckons 10 bytes a page, and a reclaimer writes 4. So a seat that gives everything back may now move twice as much, unless its link is narrow. Three runs of three then met the 10 s.

## Where the time goes now

One run of the whole peak at 93de5364, on 32 quiet cores and through C, had 23 round trips a second for each client, 3.1 background cores and 1.5 of the servers'. Redis had 3.1 and 1.4. We could not time open claims alone at that size.

On four cores, with 64 clients at Tidewell's rate through C, the background took 169 to 174 ns a page before, and 123 to 128 ns with 30 round trips a second. That includes [the ledger of positions](460-a-ledger-of-positions.md) and the new event loop.

| Share | What |
|---|---|
| 19% | one function of the kernel, under which a send wakes the node's thread on this virtual machine |
| 10% | the ledger |
| 9% | the return set, the cells, the reserve and C's table |
| 7% | copies |
| 5% | `malloc` |
| 4% | the planner |

No other function has 1%. We had expected clocks, boxed futures and timers to matter, but no function of those has 0.5%. So we removed only one plan of each visit, and the timers of work that needs no round trip. Buffers are not reused, and ids are still copied several times.
What is left is the kernel's cost for each list, and memory that has gone cold in 0.45 s.
