# One queue for a client's dials

**Status:** in the tree, as [`driver/dials.rs`](../crates/protocol/src/client/driver/dials.rs). The real figures are from five cores of a machine with other load, and from one run each unless a range is given.

## The problem

Seven places could each make a client dial the whole pool, and nothing knew how many dials were under way. [After a cut](bug-cut-cost-leases-in-a-large-pool.md), the handshakes then kept the renewals and the pleas from their thread.

A fixed budget cannot be the cure. To find the first of 400 servers that comes back within a second, a client needs 500 dials a second. One client on an idle machine can afford that, and a hundred on one core cannot. So the bound has to follow the time that the machine has.

## The rule

Dials begin in steps, and the queue sleeps for 2 ms between two steps. How late it wakes shows both the work of its own thread and that of other processes. Lateness of over 4 ms makes a lane rest: not at all for servers that have the client's pages, for as long again for homes and calls, and for eight times as long for the search. The lanes share nothing, so none can starve another.

A dial holds no place once it has begun. So paused servers cannot fill the queue, which was the objection to a bucket of tokens in [the earlier entry](1220-openings-follow-their-answers.md).

| The option | What came of it |
|---|---|
| Eight dials in each step | It ended the loss of leases. But a client of 1,024 servers without a board then needed over 300 ms to answer `Empty`, and `homes/thousand` failed. To restore it, set `STEP_DIALS_MAX` to 8. |
| **Each step that ends in time has eight more, up to 64** | Chosen. |
| A much shorter step | Not built. A step would end before its own dials had been made, so every dial would find the lane idle. |
| A limit on the handshakes that are under way | Not built. A client cannot tell a handshake that costs it work from one that waits for a paused node. |
| A thread for the pleas | Not built. With the queue, the pleas got through on the same thread. They still have no precedence over the dials that have begun. |

## What it costs

On a machine without the time, a cut-off client takes longer than the 1 s of promises 4 and 5 to find a server on which it has no pages. A hundred clients on one core each dialled 30 to 50 times a second during a cut, so by arithmetic one pass over 400 servers takes about 10 s. The scene `homes/wide-cut` holds a client that has the time to that second.

## What the queue does not bound

- **Sockets.** A paused server can still hold three sockets of a client, and each attempt opens a new connection beside the one that waits. So the scene `homes/handshakes-time-out` still fails.
- **Lookups.** Each dial of a host name starts a thread, and a silent resolver keeps one for each server.
- **Channels,** which the callers' own threads open.

Knocks and the pace of openings stay. They lower the number of dials on a machine that has the time, which the queue does not.

The simulator has no processors. It can now make one client's timers late by a fixed time, which is what the queue looks at.
