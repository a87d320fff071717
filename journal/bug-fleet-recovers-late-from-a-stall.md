# A fleet that starts in a stall recovers late (open)

**Who found it.** An independent test of large pools.

**How it shows.** 240 clients start while the nodes of 128 servers stall for 10 s. They need about 20 s to get back to their work. The case is `fleet_that_starts_in_a_stall_recovers_late`.

**Cause, by reading.** A client whose homes are silent dials every server, and follows each attempt of over a second with a new connection. The nodes then work through handshakes that nobody finishes.

**An attempt that failed.** The node dropped each accepted connection whose peer had already hung up, before any other work. [The patch](drop-abandoned-handshakes.patch) has that. The fleet needed 24 s with it and 12 s without. Those were single runs of debug builds on four busy cores, so they show only that the patch is no cure. We did not profile the nodes.

**What was not tried.** A client could wait on its first connection without making others, once the server's kernel has acknowledged the first message. But a relay acknowledges what it then swallows, so promise 5 would need another way to get past one.
