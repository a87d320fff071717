# A writer on a draining server called the pool empty

**Found by** an independent test of the clients. Once the server of a `one_server` writer was draining, the writer's next append or its seal gave `Empty`, beside servers with room.

**Cause.** Such a writer asks only the server that has its earlier bytes, and a draining server lends nothing.

**Fix.** The writer copies its bytes to a server that lends, as a stream does. It keeps the old pages until the copy is whole, so a failed append loses nothing.
Letting only the later bytes go elsewhere was rejected, since the parcel would then depend on two servers.

**Cost.** That one call reads and writes all earlier bytes within its deadline, and they count twice towards a limit meanwhile.

**What that left.** The first MiB chose the new server, even one that could not take the rest. [Entry 740](740-full-means-every-server.md) fixes that.

**Test.** `a_writer_on_one_server_leaves_that_when_it_drains`, with the planted bug `writer-stays-on-a-draining-server`.
