# A restart or a drain made a put call the pool full

**Found by** an independent check of clients' records. While the only node with free pages restarted for 2 s, a put said that the pool was full. So did puts of pairs in an almost empty pool, if a server was drained while their client was paused.

**Causes.** A store waited for a pausing server that had room, but [not for one whose session had ended](149-a-dry-ring-is-a-full-server.md). A restart ends a session, and so can the client's own pause.
And a server that had just begun to drain said `Empty`, which then spoke for the servers that had yet to answer.

**Fix.** A server whose ring was not dry is awaited for 2 to 2.7 s after the end of its session. The answer of a server that no longer lends is no evidence.

**Cost.** For that long after a node's death, a put into an otherwise full pool waits before it fails.

**What that left.** A node that is back needs about 0.7 s more before it lends. So an outage of 1.7 s or more still gave the false answer. With [a wait of 3 s](wait-for-a-restart.patch), three restarts of 2 s passed. That patch is not applied, and [entry 740](740-full-means-every-server.md) changes the answer instead.

**Test.** `a_put_waits_for_the_restart_of_the_only_server_with_room`, with the planted bug `restarting-server-counts-as-full`. The second cause needs a race, and has no test of its own.
