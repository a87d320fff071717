# A restarted node catches up before it gives out a new seat

**Status:** adopted, in `crates/protocol/src/client/driver/catch_up.rs`. It closes the defect that [decision 59](59-evicting-and-removing.md#after-a-removal) left open.
One server's word later [proved to be too little](bug-one-server-vouched-alone.md), so a node now needs more than half of the other servers.
Nodes that have all restarted [no longer vouch for each other](721-restarted-nodes-vouch-for-nobody.md).

## The problem

`server remove --force` cannot write the removal to the server that it gives up. If that node started again on its old region, it looked like a member. A client with
the old pool file started while the other nodes were frozen. It wrote 2,000 pages and 30 parcels to the removed node, and lost them all when the other nodes woke.

Three things had to stay true. The node runs no allocator logic. Holders keep their pages across a restart, whatever the other servers do. And a client can start while only one server is up.

## The options

We compared these on paper. Planted bugs show that each part of the chosen rule is needed.

| Option | What goes wrong |
|---|---|
| Every new client waits for a second server | No client could start while only one server is up. Two removed nodes would also vouch for each other. |
| A restarted node needs a majority of the servers | The old pool file has an old idea of the majority. With two of three servers gone, no removal could reach a majority either. |
| A restarted node needs all the other servers | It is sound, but one dead server would keep new clients from every node that restarts. |
| Membership is a lease that other servers must keep renewing | It also covers a node that never died. But the last server of a pool would stop serving its holders. |
| Holders wait for the proof too | With one of two servers down, a restart of the other would lock holders out of their pages. |
| **A restarted node needs one lending server that has itself caught up, or else all the others** | Chosen. |

## The choice

The region has one more word, which names the last incarnation of the node that has caught up. A format sets the word, and any restart makes it stale. The READ that follows each renewal
fetches the word, so it costs no verb. While the word is stale, a client that wants a new seat first reads the settings of the other servers, over the sessions that it has anyway.

The reads meet the writes because a forced removal now succeeds only when every other lending server has stored it. A server that is draining may miss the removal, so that an operator can give up two
dead servers. Such a server cannot vouch for anybody after a restart until it has caught up itself, and catching up gives it the removals that it has missed.

A client that resumes its seat does not wait, but does the same work beside its renewals. So in a pool that is in use, a node catches up within moments of its restart.
`keelring server confirm` lets an operator vouch for a node while the other servers are down.

## What is not promised

- A removed node that never died, but was paused or cut off, has no reason to doubt itself. Nor has a client that reaches only that node.
- A client that had a seat there keeps using the seat, until it hears from any other server. `--force` gives up exactly those leases.
- A node that starts while the command is still running counts as one that never died.
- Wardens do not catch a node up. If no client has run since a restart, and the other servers then fail, the first client needs the operator.

## The tests

    keelring-lab sim --suite removals
    scripts/mutants restart-is-trusted any-server-vouches removal-skips-a-lender
    cargo test -p keelring-lab --test faults removed_server

The last command also reads stale references after a new server has taken the removed server's number, with a new parcel in each of the same slots. Every read gives `Gone`. That needed no change,
because a reference has a random nonce.

The suite `operations` first failed 39 of 3,000 seeds. Its last step drains each server with a client that is connected to that server alone, and such a client now rightly waits
after a restart. The simulated operator now confirms the server first.

At first a joiner did all the steps before it began to watch the server. One fresh seed in 12,000 then found a late reclaim: a client died while it was writing the settings, and the survivors waited
a lease for its claim. Catching up now runs beside the failure detector, and a client joins as soon as it has the proof.
