# A place for every slot

**The problem.** A repair needs a place for its group on the new copy's server, and [clients could take them all](731-places-for-repairs.md).
It also needs a seat, and some upgraded servers kept none for the wardens.

**The decision.** Clients get as many places as before, which is one for every four slots and at most 16,384. On top of those, a server has a place for every slot of its table,
up to 65,534 in all. Only repairs and drains take these. A copy needs a slot anyway, so the places run out no sooner than the table does, whichever server or rack is lost.
The last seat of every server is the wardens'.

**Wider places.** A stamp has 14 bits of its place, and old references fix all 32 of its bits. So the two further bits lie only in the slot's word.
A link does not have them, and a free reads the word first. That costs a round trip, and only on a server that has had over 16,384 groups at once.

**Room.** A place took 360 bytes and needs 160. A new server of less than a GiB gives about 0.6% more of its memory to places, and a larger one 4.6 MB more.
An upgraded server cannot grow. Its geometry has a *frame*, which pins the parts, the pages and the slots' numbers, and the other areas share what is left.
Its write serials and owner words move behind the parts, and cost under 1% of the ledger space. It then has all its places, or else at least eight for each of the clients'.
Only the labels may not all fit. A share without one works like any other, and matters only if the wardens lose their log and the group has no other share.

| Option | Verdict |
|---|---|
| Let parts name their groups | Ends, lists and counts would read every body, where they now read only the slots' words. The fullest parts have no room for the name either. |
| Reserve half as many places again | That covers three equal servers, but not a small server or rack that must take the groups of a large one. |
| Take the two bits from the stamp's count of uses | An old part can have any count, so its group would have four places. |
| Shorten the segments of upgraded servers, to fit all labels | That slows every ledger, and frees nothing on a server with few seats. |

**What is left.** A pool can have 131,072 groups, so a repair can still wait if it must bring more than 49,150 of them to one server.
A share also keeps its place until its group ends, even if it has no part any more.

**Tests.** `room/repair-among-the-most-groups` and `room/repair-of-a-rack` run in a new and in an upgraded layout, and both fail if a repair gets only a client's place.
`room/high-places` has the two further bits. A unit test lays out 200,000 old geometries.
