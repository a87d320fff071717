# A round of moves left no room for its own index

**Found by** an independent test of parcels, and an independent check of clients' histories.

**Symptoms.**

1. The tables had slots for 94% of a lost server's copies, and none came back.
2. A drain beside nearly full tables moved nothing, although a new server had room for everything.
3. A job took a host's last pages during a repair. The index then lay only beside the other copies, so one paused server made all 40 pairs unreadable.

**Cause.** A copier kept pages back for the index, but no slot, and spent those pages on the bodies of extended slots. It also gave them back to the ring before the index was written. Without an index, the whole round became garbage.

**Fix.** Before a host takes a moved part, it seals a [booking](../crates/control/src/leader/mover/bookings.rs): unwritten pages, in as many slots as the index needs. Once two racks have one, the other hosts need none. The copier that stores the index frees the booking, and keeps its pages in hand. A booking lies in the group of the indexes, so a crash leaves garbage that every release sweeps.

- A booking has room for two indexes, since the next round stores its index before it frees this one.
- If no host has that much, the round shrinks. It books one index, and does only as many jobs as that has room for.
- A load counts a page for each body.

| Option | Verdict |
|---|---|
| Count the free slots, and keep some back | Does nothing against clients, so it leaves symptom 3. Not built. |
| If the index does not fit, free some moved parts and use their room | In symptom 3 it gives up a copy for which there had been room, and the next round has the same trouble. Not built. |
| Keep the copiers' seats until the index is stored | A stalled commit would hold the wardens' only seat on those servers. Not built. |
| Book in two racks before any host is asked | Two more sessions in each round, also while nothing fits. Not built. |
| **Book in the session that copies** | Chosen. |

**Figures,** from the scripts that showed the bug, on a busy machine. Of 4,660 lost copies beside 4,396 free slots, 4,392 came back. The drain of 5,870 parts ended after 3 s.

**Cost.** Each round has one more seal and one more free for each forwarding, on up to four hosts. A host that has no room for the index beside one copy gets none, unless two other racks have a booking.
In the simulator, with round trips of 2 ms, the repair of 50 pairs took 2,056 of the leader's verbs where it had taken 1,988. Its index was committed after 0.99 s, where it had been after 0.93 s. We did not time real processes.

**What is left.** A client can take a booking's slot in the few round trips between its free and the index's claim. The pairs then [count as lacking](bug-status-hid-pairs-in-one-rack.md) until the index has a second rack. Places for groups and room in the map are not booked.

**Tests.** `repairs/too-few-slots`, `repairs/drain-beside-full-tables` and `repairs/host-fills-up-in-a-round` fail on 80dc559a. `repairs/last-two-pages` needs the smaller round, and `a_repair_makes_the_copies_for_which_there_are_pages` the bodies' pages.

The bookings hid two planted bugs from their scenes, since a booking is now a round's first seal, and needs pages. `moves/lost-index-beside-garbage` and `moves/host-is-removed-in-a-drain` each kept their variant, and got a second that catches the bug again. `repairs/leader-fails-beside-a-booking` strikes at the verbs that a round has gained.

**Our mistakes.** The first two versions of the test for bodies passed with the planted bug, since the slots that need no page took the whole last load. The new timing also made seed 427 of `moves/free-in-a-move` meet an older bug of the client, in which a free waits for a seat on an emptied server.
