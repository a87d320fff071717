# 470. The TCP node lends warm buffers, and works while the modelled NIC waits

**Status.** Stands. It refines [entry 9](09-emulate-the-nic-over-tcp.md).

## The problem

At Tidewell's peak the nodes took 2.1 cores, or about 60 us for each work list. One hot core can answer a list in 10 us.
A client calls each node two to ten times a second, so everything that belongs to one connection has left the caches by its next call.

We profiled 48 clients at the peak's rate on three cores of a busy virtual EPYC.

| Share of the node's time | Before | After |
|---|---|---|
| The kernel | 62% | 70% |
| Spinning for the modelled 3 us and for the atomics, with its readings of the clock | up to 17%, as the whole of the worker's loop | under 3% |
| `malloc` | 2.9% | 0.5% |

## What changed

1. **A worker lends its buffers.** Each connection had two of its own, which the sweep freed every second. A request was read into a scratch buffer and copied to the first. Now it is read into the buffer that the worker used last, and a drained connection owns no memory.
2. **A request that is due within 10 us runs at once, and only its reply is held.** A NIC also does its work within its latency. Before, the node first spun and then worked.
3. **Each verb's pages are prefetched before the first verb runs,** and then each run of 4 KiB before it is copied word by word.
4. **The latency counts from when the worker learnt that the socket was readable.** The first unread request had arrived by then, so no round trip is shorter than the model's. Reading the request now covers most of the wait.

Runs in turn differ by 10% on this machine, so two fleets ran at once, one for each version.

| Change | The servers' cores, before and after | Gain |
|---|---|---|
| 1 to 3 together, 32 clients in each fleet | 0.102, 0.088; 0.097, 0.085 | 13%, 12% |
| 4, with 160 clients in each fleet on 32 quiet cores | 0.469, 0.471; 0.492, 0.486; 0.458, 0.449 | 0 to 2% |

We did not time changes 1 to 3 apart. By the profile, the second is most of it.

## Fan-in, and the distance from the limit

`cargo run --release -p keelring-node --example round_trips -- 2560 450 64` has 2,560 clients each post a short list every 450 ms. On 32 quiet cores, three runs gave a median round trip of 65 us, a p99 of 225 to 235 us, and 68 us of the node's time for each list. That includes the 2,560 handshakes, one for every twelve lists.
So one node carries that many idle clients on 0.4 cores.

**The limit of 10 us is far away, and we no longer think that a sleeping thread can reach it.** It was measured with both ends on one hot core. Two bare blocking sockets on two cores of these machines cost 33 to 52 us at each end.
The node makes three system calls for a list: one wait, one read and one write. Waking the client's core has 15% of its time, and being woken has 8%. What is left to gain is the number of lists and of their bytes.

## What did not pay

- **Reno in place of BBR,** in a network namespace of its own. We guessed that pacing cut a commit of 60 KB into several wake-ups. One run gave 0.137 cores, where BBR gave 0.113 to 0.143.
- **Kernel timestamps for a request's arrival** would hide the modelled wait wholly. After change 2 there was too little left, so we did not build that.
