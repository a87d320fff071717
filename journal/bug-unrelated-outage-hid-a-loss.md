# A removed server's parcels gave `Busy` beside any silent server

**Who found it.** An independent test of pairs and drains.

**How it showed.** A lost server was removed by force. While any other server was down, reads and frees of its parcels gave `Busy`, and not `Gone`.

**The cause.** A new server may have taken the number, so the client asked every server for its map, and failed if one was silent.

**The fix.** More than half of the members store a reservation before a new server lends a page. So the client stops once such a majority has answered as witnesses. Without one it still needs them all. Asking the leader would have made a read depend on the wardens.

**The cost.** None. The same requests go out, and the answer comes sooner.

**What is left.** With half of the servers silent or draining, one silent server still delays the answer.

**Tests.** `gone/beside-an-unrelated-outage` and `gone/addition-unknown-to-a-minority` each catch a planted bug. The case `lost_parcel_is_busy_beside_an_unrelated_dead_server` is now a guard.
