# A client that was out of files lost its pages to a node's pause

**Found by** an independent test of the core.

**How it showed.** A client was at its limit of open files, and its node was paused for 4 s. The client never reconnected, and the warden took its pages.

**Cause.** The first redial used the only spare socket, which the dialer then kept with the unanswered handshake. Every later attempt failed with `EMFILE` without waiting. Tokio runs only while something waits, so nothing saw the node's answer.

**Fix.** An attempt that gets no socket waits for the older handshake. If that stays silent for another second, the dialer ends it, and the next attempt uses its socket. Waiting alone would not do, because the network may have lost that connection.

**Cost.** A client that is out of files gives up its place in the node's queue after two seconds.

**Test.** `a_dialer_with_one_socket_waits_for_its_handshake_and_then_dials_again` in `crates/verbs/src/handshake/dial/tests.rs`.
