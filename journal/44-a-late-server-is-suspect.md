# A server that is late with a reply is suspect

**Status:** adopted, in `crates/protocol/src/client/cache/`.

## The problem

A silent server's reserved pages were handed out until its validity window closed, for 0.44 s. A worker that then touched such a page waited for that server.
A shorter window would turn every hiccup into refusals and failed transfers.

## The design

Each driver says when it will next have heard from its server, at the latest. From 50 ms after that time, the server is *suspect*. Workers
use a suspect server's pages only if no other server has any, and the planner orders that server's share from the others. No timer is needed on the fast path,
because a grab reads the clock anyway. A false alarm fails nothing: the pages stay valid, and a grab of them is only a little slower.

## Options

A client notices silence only when it posts verbs, so the tick sets the delay. `Policy::reserve` sets the tick. Each row is one run of `silent` at
[a quarter of full size](41-one-budget-for-the-reserves.md#options), at c49daa5, with `--set clients.reserve_ms=N`.

| `reserve` | Tick | Silent server's pages handed out for | Background cores | Server cores | Misses, % |
|---|---|---|---|---|---|
| **300 ms** | 225 ms | 0.26 s | 1.0 | 0.53 | 0.029 |
| 150 ms | 112 ms | 0.16 s | 1.1 | 0.55 | 0.027 |
| 75 ms | 56 ms | 0.15 s | 1.5 | 0.75 | 0.039 |

The figure is for the slowest client. Another run with the default gave 0.39 s, because a client skips a server in a tick in which it has nothing to move there.

## The choice

The default stays at 300 ms, so the aim of 0.1 s is missed. Every client pays for a shorter tick all of the time, and a server falls silent
seldom. A user who would rather pay sets `reserve` to 150 ms.

## Wrong guess

We expected halving the tick to halve the delay each time. Below 112 ms a client has less than a batch for each server in a tick, so it does not visit each server more often.
