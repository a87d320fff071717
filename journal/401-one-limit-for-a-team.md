# 401. One limit for a team

## The problem

A limit bound each process and each group by itself. Six processes under a limit of 64 MiB held 240 of a pool's 256 MiB, and one process with many groups stored 224 MiB under a limit of 32.

## The options

| Option | Why it lost, or won |
|---|---|
| A counter on a server, raised by FAA with each take | It adds an atomic on one word to every refill, and a crash leaves it wrong. |
| The leader flags a team that is over its limit | Each client could take the whole limit while the team is just below it, so the team would reach twice its limit at rest. |
| The leader gives each client a quota | Every client would need the wardens, also one without groups. |
| **The leader puts the team's sum into the map** | Clients read the map anyway. Each may have what it had, and the room that was left. |

## The decision

The leader adds up the seats' counts and those of the groups that the team's clients own, every 450 ms. Every client has to read a new map, so the sum is published only when the room has changed by an eighth, or has run out.

A seal makes room under the client's own limit, so one writer could fill the pool within the two seconds of lag. A client that has sealed its whole allowance therefore waits for the next count.
It waits, and is not refused, because another client may be freeing those parcels as fast.

**What remains.** Clients that start together can each take the room that was left, once. Without a leader the sum stands still, and each new client gets that room.
