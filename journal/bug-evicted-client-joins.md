# An evicted client was told to try again

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** An evicted client's join and close gave `Busy` for ever.

**The cause.** Such a client has no sessions, and the calls took that for silent servers.

**The fix.** A call that lacks a session gives `Evicted` if the client has been evicted.

**The test.** The simulator's suite `groups` runs `join_when_evicted`. A batch of reads that named an unknown server waited for the same sessions, which `an_evicted_client_does_not_wait_to_hear_of_an_unknown_server` shows.

The fix costs nothing.
