# On simulated RDMA, a pause just before a renewal ends an idle client's session

**How it showed.** Seeds 6715 and 7705 of the first 8,000 of `leases/any-train` lost a lease. Both have an idle client on RDMA, 20 ms away, whose first pause lasts for 2 s. This is 6715:

    4.519  a renewal lands
    4.969  the next lands, with the ack of the first one's token
    5.384  the client is paused, 25 ms before its next renewal
    7.394  that renewal arrives, and the node has ended the session

No run of the train is long enough for a new session, so the lease ends. That is within the stated limit, since nothing but the pause broke the session.

**The cause.** An ack waits for the next list, so the node's newest token can be two renewals, a pause and a round trip old. That is 2.92 s here, and the keep-alive is 3 s.
But the simulator's RDMA tokens are up to 100 ms older than their replies, and its node acts 50 ms early, which leaves only 2.85 s. Neither `is_ack_urgent` in `lease/word.rs` nor the assertion in `timing.rs` allows for those 150 ms.

**Real transports.** The simulator combines the worst of both. On TCP an ack waits, but tokens are fresh. On RDMA tokens are old, but `node_stream.rs` sends an ack at once, or within 100 ms, which gains at least 350 ms.
So neither real transport has this bug.

[`trains.py`](../testing/stand-in/trains.py) checks that with real processes, on the stand-in with a round trip of 20 ms. It pauses 92 idle clients five times for 2 s, with runs of 10 ms, at all phases of their ticks.
**Before the fix, none lost its lease, in two runs.** A client that is paused for 3.4 s does, so a loss would show. The stand-in does not delay the TCP stream that carries a guess.

We first used the lab's own flapping pause, on 96 clients at once, and 9 and 17 lost their leases. Its loop ends one pause late and begins the next on time, so a run of 10 ms can vanish. We did not trace those clients. The checker excused them for that reason.

## The fix

The margin was thin on TCP too, at 80 ms. So we changed the product, and left the simulated fabric as hard as it was.

| Option | Cost |
|---|---|
| Let the simulator's RDMA send acks by themselves, as the real one does | It softens the model under every fault test, and shifts every RDMA seed. |
| Count the 150 ms in `is_ack_urgent` | Every idle client would post a probe behind each renewal. |
| **Stretch the ack** | No verb and no round trip. |

Safety needs only that an ack names no time later than 0.3 s after a winning renewal was posted. A near client used almost none of that allowance. Now, just before its next renewal, it moves the last token forward by half of the time that has passed, up to that bound.
The other half is for the node's clock, since the node ignores an ack that is ahead. That gains about 0.2 s on both transports.

The scene `leases/rdma-train-before-a-renewal` has the known issue's 32 seeds. Of those, 9 failed before, and none does now.
