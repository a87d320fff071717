# 572. A quiet node serves its crowd on one thread

**Status:** stands. It refines [470](470-warm-buffers-on-the-tcp-node.md).

## The problem

At the peak a node answers 3,200 lists a second on four threads, each of which is busy for under a tenth of the time. So nearly every list wakes a thread whose caches are cold.
Being woken had 15% of the nodes' time, and waking the client 8%. Waking a node had 10% of the clients' background. Redis has one thread.

## The options

[A patch](572/naps.patch) has them as switches. These are three turns of `tidewell` through C, for 5 s each, on 32 cores.
That machine's speed drifted by a third, which shows in the workers' cores. So the last two columns divide by those, and are means.

| Design | Servers' cores | Background's cores | Missed, % | Servers over workers | Background over workers |
|---|---|---|---|---|---|
| Four threads | 1.5, 1.5, 1.4 | 3.1, 3.0, 2.7 | 0.040, 0.042, 0.036 | 0.14 | 0.28 |
| **1. One thread has all sessions** | 1.4, 1.1, 1.1 | 3.7, 2.6, 2.7 | 0.046, 0.028, 0.029 | 0.11 | 0.27 |
| 2. At its tick, a client sleeps for 0.4 ms and then collects all replies | 1.6, 1.4, 1.3 | 3.5, 2.9, 2.6 | 0.050, 0.039, 0.033 | 0.13 | 0.28 |
| 3. Both, with 1 ms, and the node sleeps for 0.7 ms after each round | 1.1, 0.88, 0.89 | 3.4, 2.5, 2.6 | 0.043, 0.026, 0.027 | 0.09 | 0.27 |
| 4. The background thread is `SCHED_BATCH`, and preempts no worker | 1.5, 1.4, 1.3 | 3.1, 2.7, 2.6 | 0.041, 0.035, 0.031 | 0.13 | 0.26 |

Design 3 is a NIC's moderation of interrupts. It saves the servers another sixth, but every cold grab and every put would wait for it at each round trip. We kept only design 1.
We had expected design 2 to save the clients a tenth. A trace shows why it cannot: a tick has only 4.6 switches to the thread, and needs three.

## One thread must not be the limit

A fixed single thread would cap a mass reclaim, or a fleet's first fill. So a connection still belongs to one of several workers, which [lends it](../crates/node/src/tcp/crew.rs) to the first after a quiet second.
The first gives all back after 20 ms almost without sleep, or after a busy second. Each worker keeps eight, so a small fleet is served as before. Channels do the same among their own workers.
Nothing is lent while the node is behind, because a client whose worker is stuck must be able to escape by connecting again.

One epoll for all threads would have needed no policy, since the kernel wakes the thread that slept last. But it wakes a second thread whenever the first is busy, and those are the very wake-ups that we save.
