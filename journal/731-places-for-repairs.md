# Places for repairs

**The problem.** A server has a fixed number of places for groups. A new copy needs one for its group, and its index needs one for the wardens' own group. So `TooManyGroups` stopped repairs on servers whose pages and tables were mostly free. There were three ways to meet that:

1. Every group had a share on every server, and only the index lacked a place. One missing place then stopped all repairs.
2. Places came free as jobs ended, and new jobs took them before the leader's next round.
3. The servers that were left had fewer places than the groups needed.

**The decision.** [The leader](../crates/control/src/leader/shares/places.rs) keeps one place for the indexes while the pool has pairs. A group that lacks a copy, and has found a server full, gets the next place there. `doctor` warns at 90%. That ends the first two.

**The third has no fix in this format.** Three servers of N places hold 1.5 N groups with one pair each, as the manual allows. After one loss, those need 3 N places, and 2 N are left. So a fix must refuse such groups, add places, or let groups share a place.

| Option | Verdict |
|---|---|
| [Refuse a share that a repair might need](places-for-repairs.patch) | It was applied and taken back. Once a small third server had joined two large ones, 223 of 300 new jobs got `TooManyGroups`, against none without it. |
| Lay out half as many places again | That changes the layout. And a stamp names its place in 14 bits, which any server of a few GiB uses up. |
| Put such copies in the wardens' share | Only its place says whose a part is. After a second loss, no list would find such a copy, and no end would free it. |
| Keep a place on every server for each group that lacks a copy | Each needs only one, so a large repair would refuse new jobs on servers that are half empty. |

A place is therefore room, as a page is. No put is refused for the pages that its repair would need either. A format whose parts name their groups would need no places.

**The cost.** One group fewer on each server of a pool with pairs. The wardens took that place anyway with their first move.

**Tests.** `room/place-for-an-index` and `room/repair-gets-the-next-place`, each with a planted bug. The first passed with its bug while it only demanded copies in two racks, since the leader kept sealing copies that no index named. It now reads after a second outage.
Format 13 has ended the third way too, by [a place for every slot](891-a-place-for-every-slot.md).
