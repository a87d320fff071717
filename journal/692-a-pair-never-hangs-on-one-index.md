# 692. A pair never hangs on one copy of an index

**The problem.** `moves/races` 1000000362, at a6199805, lost a parcel with two copies to the loss of one server. That breaks promise 7. About 3,000 seeds of that scene had passed.

Server 0 was being drained. The leader could store the new index only on server 1. It switched to that index all the same, and freed the sources.
Server 1 was wiped 0.15 s later. The leader still had the index in its memory, but was deposed before it had written it again. The guests were then out of reach, and their twins had been on server 1.

**The cause.** A round accepted any index that had one copy, and left the others to a later look. With a full server, that look never succeeds.

| Option | Verdict |
|---|---|
| Write a thin index again sooner. | Narrows the window, and does nothing beside a full server. Not built. |
| Demand two racks of every index. | A repair would wait for room that it does not need, although one copy of its index is better than no repair. |
| **Demand two racks where a pair would otherwise be less safe than before.** | Chosen. |

That is so if the round frees a pair's source. It is also so if the old index lies in two racks, two racks lend, and any group has pairs.

**The cost.** Such a drain waits until two racks have a free page, and the leader warns of that. Each attempt copies its guests and frees them again.

**Checks.** `moves/index-without-room` catches the planted bug `pairs-hang-on-one-index`. The second condition has no scene of its own: in the one that we wrote, the old index's page made room for the missing copy at once.
