# One server vouched alone, although it had missed a change

**How it showed.** The [independent check](runs/history-check-of-216e394.md) paused one server after another in a pool of three.

1. Server 1 was paused and server 2 was down, so the operator drained both and removed server 2 by force. Then both came back, and server 0 was paused. Server 1 vouched for server 2, and a new client lost a page that it had written there.
2. Server 2 was formatted on a new region while server 1 was paused. Server 1 later vouched for the earlier region, which lent pages and said that a live parcel was gone.
3. A client that still had a seat on a removed node was told, after that node had restarted, that the parcels of its successor were gone.
4. `server remove --wait-s` said that a drained server still lent pages, when no server answered at all.

**The cause.** One lending server that had caught up could vouch for another. But a format needed no particular server, and a removal passed over a server that had been drained in its absence, which still believes that it lends.
In the third case, a seat counted as proof for every answer of that node. In the fourth, the command took the pool file's list for the settings.

**The fix.** The servers that store a change now overlap with every set that can vouch.

- A restarted or rebooted server needs more than half of the other servers, each lending and caught up, or else all of them. Clients, wardens and formats apply that rule.
- A removal, and a format of a server that cannot be used, are refused if more than half of the other servers are silent. A blank server does not count as silent, since it must catch up before it vouches.
- The third case has [a fix of its own](bug-stale-node-answers-for-parcels.md).
- A removal that hears from no server says so.

**The tests.** The eight scripts of `ABSENCES` in [`foundings.rs`](../testing/sim/src/suites/histories.rs). Six show a wrong answer without the fix, through five planted bugs, and one repeats the third case. The eighth shows that a pool of four gets a restarted and a rebooted server back while one server is paused.

**The cost.** The format and the wire are unchanged, and a pool of two waits no more often than before.

- In a pool of three, a server that restarts, reboots or is formatted while another is silent gives no new lease, and counts as silent for joins and lists, until that one answers, is removed, or the operator runs `server confirm`.
  No rule can avoid this. Two dead machines of three must be removable, so a removal can be on one server alone. A client that cannot reach that server sees the same bytes whether or not there was a removal.
- A pool of four does without one server. A draining server, or a second restarted one, counts as missing too, unless all answer.
- Three dead machines of four can be removed only after blank nodes were started at their addresses.

## What no command can know

Compare two runs in a pool of three, in which server 1 is paused and server 2 is down. In the first, the operator removes server 2, which only server 0 stores. In the second, the operator does nothing. In both, server 0 then loses its memory, and server 1 resumes.
Every byte on every server is now the same in both runs. The second run must keep server 2, so the first does too.

The operator's pool file does not settle the matter. After the removal of an added server it is the same as a file from before the addition, and a file may lack a server because of an earlier founding.
Nor can a removal wait for a second copy, since the first run looks just like one in which both machines are gone for good. [The promises](../docs/promises.md#what-can-lose-data) list this as a limit.
Server 0 lends nothing after its format until server 2 answers, is removed again, or the operator confirms server 0, so the loss does not go unnoticed while that node is stopped.

In the third case, the removed node may also have been only paused. That has [a fix of its own](bug-paused-node-denied-its-successors-parcels.md).

## The outcome

[The wardens](380-the-wardens-decide-the-map.md) now keep each removal on their disks. The scene `foundings/wiped-witnesses` wipes the only server that has stored one.
