# 672. What a work list costs a node

**Status:** stands, and the target is missed. It follows [470](470-warm-buffers-on-the-tcp-node.md) and [572](572-a-quiet-node-works-on-one-thread.md).

## The distance from the limit

At the peak, four nodes take 1.12 to 1.17 cores. The sessions' threads have 0.87 of those, for 13,200 lists a second, which is **66 us for each list, against a limit of 10.**
The other 0.27 cores are the channels' threads and the listener. The channels carry the tokens by which the benchmark checks its pages.

This profile is of a session's thread, with 320 clients on one node, on four cores of a busy virtual machine.

| Share | What |
|---|---|
| 44% | The send. It includes the client's side of loopback TCP, and nearly half of it is the interrupt that wakes the client's core. |
| 14% | The receive. |
| 9% | The wait. |
| 3% | Setting a timer, for a list whose atomics the modelled NIC needs over 10 us for. |
| 13% | The verbs, which mostly wait for memory. |
| 17% | All the rest, with the spin for the model. |

So the kernel has 70%. A node whose own code cost nothing would still take 0.56 of Redis's cores, and the target is 0.5. Only fewer lists can reach that.

A profile by `perf record` of the processes themselves was useless: with thousands of threads, 72% of the samples were its own timer at each switch. Sample the cores, with `-C`.

## Two designs

[A patch](672/designs.patch) gives each of the four servers another design, so that all meet the same noise. The servers' loads differ by a tenth, so the designs rotate.
These are thousandths of a core in the sessions' threads, in three runs of `tidewell` through C on 32 quiet cores.

| Design | Runs | Mean |
|---|---|---|
| As before | 218, 215, 207 | 213 |
| **1. Spin for a reply that is due within 40 us, in place of 10** | 200, 198, 237 | 212 |
| 2. Store long WRITEs past the caches, which saves reading their lines | 224, 245, 249 | 239 |
| Both | 209, 215, 205 | 210 |

The first design won five of its six pairs, by 7% on average, which is hardly more than the scatter. We kept it because a timer and a wake-up [cost 8 us each](670-an-errand-wakes-nobody.md) in the call alone. The thread spins only while it holds a reply.
The second design gained nothing.
