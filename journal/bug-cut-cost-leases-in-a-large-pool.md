# A short cut cost running clients their leases in a large pool

**Who found it.** The [run on 400 real servers](1160-where-the-time-goes.md#the-lost-leases) showed it first. An independent test at the limits then reproduced it on four cores.

**How it showed.** Sixty clients on one core held pages in a pool of 400 servers, and were cut off for 19 s. After the healing, the wardens took the pages of nearly all of them.

**The cause.** A cut-off client knocks at every server. When the cut heals, each knock becomes a handshake in TLS, on the thread that must also renew and plead. The dial to a warden got one step in each round of those handshakes, and was given up after 3 s of wall time.

**The fix.** All dials to servers pass through [one queue](one-queue-for-dials.md), which rests while the thread is late. The limit of 3 s on the dial to a warden is gone, since each step of that dial has a limit which leaves the client's own lateness out. No test fails for that alone.

The same mistake was in three more places.

- A change of the key showed it to all servers at once. That now takes a queue too. It has no test of its own.
- Every client that needed a restarted node opened a session with every server, unless the leader had stamped the node within 0.5 s. Those clients now draw lots, as the others already did. One more wins in each second until the node has caught up.
- A close counted its own thread's lateness against a server.

**The result.** These are single runs on a machine with other load, with 400 servers and a cut of 19 s.

| The code | Clients on one core | The packets are | Clients that lost pages | All grab and read again after |
|---|---|---|---|---|
| Before | 60 | rejected | 60 | over 10 s |
| After | 100 | rejected | 0 | 6.2 s |
| After | 100 | dropped | 0 | 4.0 s |

**The cost.** [The queue's entry](one-queue-for-dials.md#what-it-costs) has it. Besides, a client that loses the draw to one that cannot reach the other servers waits a second for the next draw.

**The tests.** The scenes `homes/wide-cut`, `homes/wide-cut-without-time` and `homes/restart-under-readers`, and the test `a_close_does_not_blame_its_own_lateness_on_the_server`.

**What failed.** The first queue was too slow for a machine that has the time, and the scene `homes/thousand` caught that. A draft gave the dial to a warden three waits of a second. Those timers altered the simulator's runs, and one figure of the tuning tests rose from under 19.5 to 20.6 MB/s. A late attempt still shortens the pause before the next one, in `redial.rs`. The leases held without a change there.
