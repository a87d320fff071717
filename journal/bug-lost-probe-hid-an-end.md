# One lost probe hid a paused client's end

**Who found it.** An independent test of what the code assumes about Linux.

**How it showed.** A paused client lost one packet on each connection to the wardens, and was killed later. Its pages stayed for its whole lease of ten minutes.

**Cause.** The connection for pleas had a `TCP_USER_TIMEOUT` of 3 s, so that a new one gets through a healed cut. On Linux that also overrides the count of keep-alive probes. The first lost probe ended the connection, and a paused client cannot dial again.

**Fix.** The option is gone. Before each plea, the client asks its kernel whether earlier bytes have gone unacknowledged for 3 s, and dials again if so. An idle connection now outlasts nine lost probes, or a cut of 45 s.

**A mistake in that fix.** An independent test found that nothing watched the last plea. Unacknowledged bytes suspend the probes, so after a cut of a minute the client kept a connection that the warden had given up. Its end went unseen, and its pages took 31 s to come back. The client now also asks once a second while any bytes are unacknowledged.

**Cost.** A few system calls for each plea, and none while the connection is idle. A stuck connection is replaced up to a second later than before.

**Tests.** The guards `one_lost_probe_hides_a_paused_clients_end` and `stuck_plea_hides_a_clients_end`.
