# A watcher ended an entry beside a silent server that it had never heard of

**Who found it.** An independent reviewer of earlier fixes.

**How it showed.** A group reached server 2 while server 0 was down. The job later restarted on server 2 alone, which then fell silent. The parcel on server 0 expired about ten seconds into a keep time of twenty.

**The cause.** Before a watcher ends an entry, it looks for marks on the other servers. It waited only for the silent servers that its own record names.

**The fix.** The watcher waits for every server of the pool. It cannot rely on other records either, because those may have been lost.

**The test.** The simulator's suite `groups` runs `mark_an_unknown_server`.

**The cost.** While a server is silent, even a group that was made without that server ends only once a watcher has been connected for its keep time. A warden that ran when the last member left adds no delay. A pool without a warden, whose clients all run for less than the keep time, keeps such a group until the server answers or is removed.

[A group's identity](bug-group-identity.md) explains the design.
