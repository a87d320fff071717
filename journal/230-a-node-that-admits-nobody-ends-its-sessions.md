# A node that admits nobody ends its sessions

**Status:** adopted, in `crates/node/src/admission/shortage.rs`. It closes what [decision 140](140-an-rdma-lease-outlasts-a-stopped-node.md) left open.

## The problem

A node that is out of files or queue pairs serves its old sessions, and lets no new one in. A client that must connect again cannot renew, and a failure detector
with an old session cannot tell that client from a dead one. Counting at a sixteenth only moved the eviction from 4 s to about a minute. Promise 2 allows none.

## The options

All but the last were compared on paper.

| Option | Verdict |
|---|---|
| Detectors count nothing while the node keeps clients out. | A fleet that is too large for its node would never get a dead client's pages back. |
| The node names the clients that are waiting, and detectors spare only those. | A node that cannot accept does not know who waits. It also needs the client's id in the handshake, and a list in each reply. |
| The node keeps an ended session's file or queue pair for its client. | That does not help after a restart, or when another process takes the resource. |
| The node ends its oldest session for each client that waits. | The ended client waits in its turn, so sessions would be ended without a pause. |
| After 10 s of shortage, the node ends all sessions. | Chosen. |

The detectors then have no session, so they count nothing, and they queue behind the clients that were kept out. Each round adds 0.6 s to a waiting client's silence, and
that client renews before a detector that was ended after it gets in again. A dead client never renews, so it is still reclaimed. If the node can have no session at all, the shortage becomes a plain outage.

The price is that healthy clients share the shortage. Before, a newcomer that did not fit hurt only itself. Now everybody's session breaks every 10 s, and some clients wait a round.
The node logs an error each time, with the remedy.

On TCP the queue is the kernel's backlog, in which [a client keeps its place](95-a-node-that-is-behind-says-so.md). On RDMA a session now keeps its turn while the device has no queue pair.
Revoked queue pairs are meanwhile destroyed after 3 s and not 30 s, or each round would be a long outage.

## What went wrong on the way

- `accept` fails without a free file even if nobody is waiting. A node that was exactly full would have ended its sessions for nothing, so the node now polls its backlog.
- The first test on the stand-in failed, because an RDMA client left the queue after exactly 10 s. It now waits for 60 s, as over TCP. That is four rounds,
  so a node needs room for a quarter of its clients. With less, a client may lose its place.
- The test then failed again. Up to eight waiting sessions asked the device at once, and one was refused because another had just got the only queue pair. They now ask one at a time, in order.

## The checks

    cargo test -p keelring-lab --test faults kept_out     # real processes, with too few files
    scripts/test stand-in                                 # a device with one queue pair
    keelring-lab sim --suite corners --trace 0            # five minutes without admission

We also ran the first of these once for 200 s, with a warden, four live clients and a dead one, and files for all but one session.
Before, a live client was evicted after 61 s, together with the dead one. Now all four kept their pages through 19 rounds, and the dead client's pages came back after 68 s.

The simulator has its own node, so no planted bug can show this defect. It no longer excuses an eviction by an RDMA node that admits nobody, unless the keep-alive is off and the node may be stopped.
