# Driver calls leave the threads that answer pings and renew leases

**Status:** adopted (1f30b31), in `crates/node/src/rdma` and `crates/verbs/src/ibverbs`.

## The problem

The node made and destroyed queue pairs on the thread that answered pings. On Soft-RoCE those calls take
microseconds. On a ConnectX each takes about half a millisecond, and connecting to an address that does not
resolve takes a second. Clients stop posting when their pings go unanswered. So one misconfigured client stalled
the server for everybody, and a large fleet took so long to reconnect that the first clients evicted the last.

## The options

All figures are from the stand-in. The first table is one run of each on a busy machine, with
`scripts/stand-in journal/runs/rdma/bad-neighbour.sh PROGRAM`: two clients write pages beside one warden whose
address does not resolve.

| The node makes queue pairs | The load ran late by, p50 and p99 | Refused grabs |
|---|---|---|
| On the ping thread (01b996e) | 8 ms, 638 ms | 5 |
| **On other threads** (a4d36d5) | 0.09 ms, 1.7 ms | 0 |

How many other threads? The firmware works through its calls in order, and a revocation must not wait behind a
whole fleet's connections.

| Option | |
|---|---|
| A thread for every request | A revocation would wait behind 2,560 clients' calls, for a second. Not built. |
| Eight turns | 96 bad clients hold all the turns for 12 s, and clients give up in the queue. With `RESOLUTION_MAX` at 2 s, `clients_whose_addresses_do_not_resolve_cost_the_others_nothing` fails so. |
| **Eight turns, and a call that waits for its address gives its turn up after 20 ms** | Chosen. Revocations have four threads of their own, and go in the order in which they fall due. |

The second table is `scripts/stand-in keelring-lab restart --rdma`. A client is served when a read and a grab succeed.

| 640 clients, after the node listens again | Half are served | All are served |
|---|---|---|
| One queue pair a session, which the node leaves in RTR; channels made on first use (1f30b31 with the command added, busy machine) | 1.11 s | 1.23 s |
| The wait in the queue counts towards the node's uptime, and a channel is made ahead of need (e3ac9f0, busy machine) | 0.77 s | 0.79 s |

After a restart, every client waits until the node has been up for 735 ms, in case the node's memory went back in
time. At first the fleet queued for its sessions, then waited those 735 ms, and then queued again for its channels.
The three now overlap. What is left is that wait, and the 50 ms between a client's tries.

On a quiet machine with 32 cores, ea22a64 served all 640 after 0.82, 0.80 and 0.80 s.

## A larger fleet collapsed

With 2,560 clients no lease was lost, but the queue for channels was longer than a transfer's deadline. Each transfer
gave up, dropped its channel, and asked for another at the back of the queue. The node then spent its firmware on
queue pairs that nobody wanted any more. Now a channel that is dropped while it connects leaves its attempt to the next one.

| A dropped channel's attempt | Clients | All are served after | Leases lost |
|---|---|---|---|
| is abandoned (ea22a64, quiet machine) | 2,560 | 4.6 s, 5.4 s, and once not within the 6 s that are watched | 0 |
| is abandoned (ea22a64, busy machine) | 1,792 | 3.2 s, and once not within 6 s | 0 |
| **is taken over** (ffda9ea, busy machine) | 1,792 | 1.8 s, 2.0 s | 0 |

`a_caller_that_keeps_giving_up_on_new_channels_gets_one_in_the_end` fails without that.

## The other changes

- A ping waits only for the revocation of sessions that are overdue. A session that its client has closed is revoked
  at once, but holds up no ping until its own deadline.
- A client waits in the node's queue for as long as its pings are answered. It used to give up after a second, and go to the back.
- A client makes and destroys its own queue pairs on a thread that lasts only for those calls.
- A channel that is dropped with WRITEs outstanding is revoked alone. The session holds back all verbs until the node confirms.

## Wrong guesses, and what was not built

- We expected to need a stock of queue pairs in the state INIT. A session now costs the node three firmware calls in place
  of eight, so 640 sessions take 240 ms, well inside the 735 ms. A stock would also be empty just after a restart.
- We first had the node tell clients how many others were queueing, so that the failure detector could wait for them.
  The detector learns that from the region on any transport, so the report was removed before it landed.
- **Channels made on first use broke the mode without a keep-alive**, in which a server's process may be stopped for good.
  The `cpu_free` check failed on Soft-RoCE: its probe had not written before the nodes were stopped, could not get a
  channel, and took the dead client's pages 5.8 s late. A second run of the same code passed, but on the stand-in it failed three times
  in three. Without the keep-alive a session now opens all of its channels as it begins (a4d36d5), and
  `without_the_keep_alive_only_new_sessions_need_the_node` uses each of them while the node is stopped.
