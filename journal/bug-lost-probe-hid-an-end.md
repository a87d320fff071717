# One lost probe hid a paused client's end

**Who found it.** An independent test of what the code assumes about Linux.

**How it showed.** A paused client lost one packet on each connection to the wardens, and was killed later. Its pages stayed for its whole lease of ten minutes.

**Cause.** The connection for pleas had a `TCP_USER_TIMEOUT` of 3 s, so that a new one gets through a healed cut. On Linux that also overrides the count of keep-alive probes. The first lost probe ended the connection, and a paused client cannot dial again.

**Fix.** The option is gone. Before each plea, the client asks its kernel whether earlier bytes have gone unacknowledged for 3 s, and dials again if so. An idle connection now outlasts nine lost probes, or a cut of 45 s.

**Cost.** One system call for each plea. A stuck connection is replaced up to 0.45 s later than before.

**Test.** The guard `one_lost_probe_hides_a_paused_clients_end`.
