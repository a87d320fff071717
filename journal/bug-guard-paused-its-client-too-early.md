# A guard paused its client too early

**Who found it.** Continuous integration, where `key_status_misses_a_paused_client` failed once.

**The cause.** The guard checks that the wardens know a paused client by its connection for pleas. It paused the client as soon as `connect` had returned. But a client makes that connection in the background, since grabs must work without a warden.

We paused 40 clients in that way, and read each socket's counters. One of them had stopped in the middle of its handshake with the warden, with 577 bytes sent where the others had sent 628 or more. At 80dc559a, one of 40 had stopped after 445 bytes. The warden never hears of such a client. The guard itself passed 24 runs of 24, so the link between that race and the one failure is inferred.

**The fix.** The guard now waits until that connection has stood for 5 s. What it judges is unchanged.

**What the race shows.** A paused client that no warden has a connection with is a bug of its own, which the case `paused_client_trusts_a_retired_key` shows every time.
