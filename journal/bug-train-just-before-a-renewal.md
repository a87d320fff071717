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
So by our reading neither real transport has this bug. No run with real processes has checked that.

## What is still open

| Option | Cost |
|---|---|
| Let the simulator's RDMA send acks by themselves, as the real one does | It changes the model under every fault test, and shifts every RDMA seed. It needs a second reader, and a test of the real transport's delay. This is probably the right one. |
| Count the 150 ms in `is_ack_urgent` | Every idle client would post a probe behind each renewal, which neither real transport needs. |

The scene `leases/train-before-a-renewal` aims a train at that moment. It passes on TCP, and its seeds from 2,000,000,000 on use RDMA and are the known issue's test. Of the first 32 of those, 9 fail. None of 200 fails on TCP.
