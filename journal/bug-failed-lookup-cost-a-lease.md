# A failed name lookup cost a lease

**Found by** independent tests of the core and of reported faults.

**How it showed.** With host names in the pool file, a node's orderly restart cost a running client its pages if the client's lookups failed or were slow, or if it could not start a thread.

**Cause.** Every dial waited for a new lookup, on a new thread.

**Fix.** A dialer keeps the last answer that it got. Each dial still looks the name up, but uses the kept answer if the lookup fails or takes more than 50 ms. A slow lookup goes on, and the first dial after it ends takes its answer, so a name that has moved is followed. Connections to wardens share this code.

We considered racing the last handshake's address against the lookup, and did not build that. An old address that still accepts connections could win that race every time.

**The first fix had a bug of its own.** An independent test moved a node to a new address, left the old one silent, and made lookups take 2.6 s. One holder in eight lost its pages, because a dial spent its whole second on the old address although the answer had come. A dial now goes on looking the name up, and turns to a new address at once.

**Cost.** With a slow resolver, each dial waits 50 ms, and goes to a moved name's old address until the lookup ends. A dialer's first connection still needs the resolver.

**Test.** `the_last_address_serves_until_a_lookup_gives_another`, and the next test, in `crates/verbs/src/handshake/dial/tests.rs`.
