# A limit that failed could beat a later one

**How it showed.** An independent tester of the operator's tools paused two servers of three, and ran `limit 500` on a machine whose clock was a minute ahead. The command failed. Then only the first server was paused, and `limit 55` succeeded.
When all servers answered again, the limit was 500, and a client got 56 pages. With equal clocks, the later limit held.

**The cause.** The failed command had left its change on one server. The majority that stored the second change never saw the first, so only the time of day in their revisions ordered them.
That broke [the promise](../docs/promises.md) that the readings of clocks are never compared. [An earlier fix](bug-earlier-limit-beat-a-later-one.md) covered only changes that were both confirmed.

**The fix.** A change of a limit has three steps, in `Operator::set_limit`.

1. It reads more than half of the servers. A server counts only if it has caught up and its copy is sound, unless all servers answer.
2. It reserves a revision on more than half of the servers. That revision is far above every limit and every reservation that it has read.
3. It stores the limit under that revision, and is confirmed when more than half of the servers have it.

So every later change that is confirmed has seen the reservation, and passes it. A change that cannot read a majority is still stored, but is never confirmed.
Its revision is just above the limits that it can see, and so below the next reservation. A pool of two skips step 2, because a confirmed change there has read both servers.

**The same flaw in `server add`.** Reading the code showed that a command which calls a drain off, and is killed, could beat a later drain in the same way. If all servers answer, it now gives them all the drain first, and then takes the very next revision.
A drain wins a tie. [A later fix](bug-clocks-ordered-drains.md) covers silent servers.

**The tests.** The scripts in `clocks.rs` catch the planted bugs `limit-without-a-reservation`, `limit-by-a-blind-author`, `wiped-server-confirms-a-limit` and `killed-undrain-beats-a-later-drain`.

**The cost.** The settings have eight more bytes. In a pool of three or more, a limit is written twice, and the command waits once more for a silent server.
With one server of three silent and another restarted, a limit fails until that one has caught up. Two limits that both failed may take effect in either order.
