# An upgrade sets a seat aside

**The problem.** The leader restores a copy through a seat. A format keeps one more seat for that, but an upgraded server had none, so clients that took every seat stopped all repairs there.

| Option | Verdict |
|---|---|
| Add a seat | Every page would move. |
| Keep the last seat of every server, whatever its header says | A library's caller that asks for 4 seats would get 3. |
| Mark the last seat as the wardens' in the new header | Chosen. Clients have one seat fewer, and nothing moves. A dead client in that seat is reclaimed as usual. |

The header of format 11 now differs from the new one in three places, and a torn WRITE may mix them. A run also accepts the header that commit 94b4ce5a would have written.

`keelring format` had the same gap: in a region without room for the further seat, it only warned. It now sets one of the seats aside too, and refuses if there is only one.

**What is left.** An old server with a single seat keeps it for its client. A pool that commit 94b4ce5a has upgraded keeps its header.

**Tests.** `an_upgrade_sets_a_seat_aside_for_the_wardens`, with the planted bug `upgrade-sets-no-seat-aside`, and the case `repair_waits_for_a_seat`.
