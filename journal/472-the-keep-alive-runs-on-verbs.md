# 472. On RDMA, the keep-alive runs on verbs

**Status.** Stands. It keeps the rules of [entry 340](340-a-guess-extends-no-channel.md).

## The problem

Each session pinged its node over TCP ten times a second. With 128 clients and four nodes, that took 0.36 to 0.43 of the servers' cores, against 0.03 without the keep-alive. The servers are supposed to spend none.

A pong did three things. It carried a timestamp, its ping carried an ack, and it vouched that the node had revoked every overdue session.

## The options

| Option | The servers' cores | |
|---|---|---|
| Ping all of a client's servers together | not measured | It saves the client 18%, and the node gets as many messages. Kept, for the READs below. |
| Ping only when verbs are posted | about 0.19, by calculation | That is still 2.2 pings a second at about 70 us each. Every visit would wait for TCP, and a transfer would often find its gate closed. |
| Verbs on the node's scratch memory | **0.032** | Chosen. One run of 128 clients at Tidewell's rate, on the stand-in. |
| The same, but only when verbs are posted | not built | It saves the client ten wake-ups a second, but only if it has no channels, since those need an open gate at any time. |

## How it works

Every 25 ms the node ends its overdue sessions. If all of those are revoked, it stores its clock in a word, the *beat*. That is the condition under which it would answer a ping.
Ten times a second, a client WRITEs its ack to a word of its own and READs the beat. The node looks at that word before it ends a session.

A beat is on the node's clock, and the gate needs a time on the client's. The last pong gives that: the node's clock showed its timestamp no earlier than the ping was sent. The client counts on from there as if the node's clock were 1% fast, so its estimate is never too late.

The client pings after all, as before, in these cases. So a stopped node is still an outage within 250 ms.

- The beat seems to be over 75 ms old. The allowance for drift alone causes that every 5 to 7 s, and the pong then maps the clocks afresh.
- The beat seems to lie in the future, as when the client's clock has stood still.
- The READ takes over 20 ms, behind a long list or a lost packet.
- The gate is closed already, or the client has sent a guess in the last 6 s. Only a pong tells of channels that have lapsed.

A session's word for acks is lent again only after its queue pairs have been revoked. Otherwise an old session's ack could extend a new one.

## What it costs

An idle session now ends when its RDMA link is cut, although its TCP stream works. Before, it ended at its next renewal.
Verbs stop being posted to a stopped node up to 100 ms later than before. Their replies are believed for no longer.

## The tests

The planted bugs cover only the protocol's crate, so we made these edits by hand, on the stand-in.

| The edit | The test that failed |
|---|---|
| The node beats while a revocation is overdue. | `no_reply_is_believed_while_an_overdue_session_is_being_revoked` |
| The node ignores the words for acks. | `acks_keep_a_session_alive` |
| Any beat vouches, however old. | `with_the_keep_alive_nobody_gets_past_an_overdue_session` |
| The client always pings. | `the_keep_alive_seldom_needs_a_message_to_the_nodes_processor` |

It has not run on Soft-RoCE or on a NIC.
