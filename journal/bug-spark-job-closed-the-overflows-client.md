# A job's `FileSystem.closeAll()` closed the overflow's client

**Found by** an independent test of [the overflow's private client](bug-spark-overflow-client.md), which had brought it in. After that call the process could neither read nor delete on the path, and a job with random rows failed.

**Cause.** We had taken `FileSystem.newInstance` to bypass Hadoop's cache. It puts the client there under a key of its own, so `closeAll` closed it. Only changed settings made a new one.

**Fix.** The client is made with `fs.SCHEME.impl.disable.cache` in its own settings, so the cache never has it. Making a new client after each failure lost on paper, since the first failed read already gives the outputs up.

**Cost.** None that we know of. A client that takes further clients from Hadoop's cache, as ViewFS does, can still have those closed.

**Test.** The case `overflow_keeps_a_closed_client`.
