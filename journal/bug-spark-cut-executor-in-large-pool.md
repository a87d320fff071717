# One executor that was cut off aborted a Spark job in a large pool

**Found by** an independent test of the connectors. A stage joined 17 shuffles in a pool of 32 servers. Each attempt found one more server that its executor could not reach, and the fourth aborted the job.

**Cause.** The driver gave up the servers that answered it and not the executor. In a large pool, each has sessions with only some servers, and knows nothing of the rest. The driver also probed the other shuffles' servers, but the driver was not cut off.

**Fix.** The reader does that probe. The driver names the oldest output on each server, and gives up each server whose output the reader cannot read. The driver then tries those outputs too, so that it has the sessions by which it tells a cut executor from a dead server.
Giving up all outputs of a cut executor's application was the other choice. It still needs the driver to notice the cut, and repeats more work when only one link is down.

**Cost.** Each failed reader asks the driver once more, and reads a byte from each server that has outputs. After a server's death, the report waits up to 1 s for the driver's try.

**Test.** `scripts/spark check cut` allows one failed attempt, and wants the pool to be used again after the cut.
