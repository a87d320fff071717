# A killed freer that had no seat leaked its parcel

An independent test of the core found it, in a pool of nine servers. A client was killed just after it had begun to free a parcel on a server that it did not use. The parcel was `Gone` and unlisted, and its 5,120 pages were still in use 40 s later.

**Cause.** A free marks the root through a mere session, and took its seat only afterwards. A searcher looks for marked roots only after that server's seats have changed, and this death changed none.

**Fix.** A client takes a seat on each root's server before it marks any root. It waits for that through the driver's queue, with a free that names another format and so frees nothing. That wait has the deadline and the errors of any free, and ends if a drain empties the server. A warden needs no seat for this, since the root on its own server stays marked until the free is done.

A searcher that looked for marks all the time was rejected, since it would read every root of a wide pool for ever.

**Cost.** A freer that has its seats sends nothing more. Any other takes the same seats as before, but earlier.

**What is left.** A freer could be paused beyond its lease just before the mark, wake, mark, and die before it has joined again. Its parcel's pages then stay until somebody joins or leaves that server, or the group ends. This is known only from reading.

**Test.** `seals/death-of-a-freer-from-afar` catches `root-is-marked-without-a-seat`.
