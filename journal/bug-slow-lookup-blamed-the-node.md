# A slow lookup was blamed on the node

**Found by** an independent test of the commands' reports.

**How it showed.** With lookups of 1.5 s, `status`, `health` and `doctor` said that healthy nodes did not answer.

**Cause.** The lookup counted towards the node's second. Clients try again, but commands do not.

**Fix.** A dialer's first lookup has 6 s of its own, and its own message. That outlasts a resolver's 5 s for a dead name server.

**Cost.** A name whose lookup hangs holds each step of a command up for 6 s, where it was 1 s.

**Test.** `a_slow_first_lookup_is_not_the_nodes_fault`.
