# No copy was restored while clients had all the seats

An independent test of the operator's tools found it. A pool had exactly one seat for each client. No second copy was restored after a reboot, so another reboot a minute later lost parcels.

**The cause.** The leader seals guests through a seat, and none was kept for it.

**The fix.** `keelring format` and `server add` lay out one seat more than `--seats`. A flag in the header keeps it from clients, and the leader tries it first. So the leader takes no client's seat either.

| Option | Verdict |
|---|---|
| Keep the last seat of every region | An upgraded pool would refuse one of its clients. |
| Add a seat in the upgrade | The seats lie before the pages, which would all move. |

**The cost.** One seat's records on each server, and a field in the header and in the wardens' log.

**What is left.** An upgraded server has no such seat until an operator formats it or adds it again. Nor has one with 16,384 seats, or one that a program formats without `Geometry::with_wardens_seat`. The leader warns if it finds no seat there.

**Test.** `parcels_move_while_clients_have_every_seat`, among the tests of the commands.

**Why upgraded servers stay so.** If each seat has a client that holds pages, a repair must evict one, have refused one, or get a seat that the region lacks. The first loses data, the second refuses a documented use, and the third changes the format. We tried none.
