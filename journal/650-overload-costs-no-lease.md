# 650. An overloaded machine must not drown in its own dials

**Status: stands.** It amends [351](351-an-overloaded-fleet-sheds-work.md) and [561](561-a-client-stays-at-home.md).

## The problem

[The large pool's runs](runs/large-pool.md) each reported 1 to 23 lost leases. The raw records showed far more: 52, 152, 1 and about 8,200 in runs 3 to 6, beside those that the cut explains.
The checker had excused the rest, since it takes a slow handshake for a cut. So the report now counts such losses by themselves, as `evictions_by_overload`, and each client of a share logs how it lost each lease.

Each large loss came with thousands of new connections a second on that machine. Everything that a client did about lateness made more of it:

1. After 0.15 s without its homes, it opened four more servers.
2. After 1 s without a reply, it ended the session, although the node would have kept that for 3 s. A new one needs six round trips, each under 1 s, before it renews.
3. While a new session waited for a reply, it posted a probe every 40 ms.
4. Once its homes had failed, it dialled all 32 servers four times a second.

We reproduced that with 200 clients on four cores, and 32 small servers on two others. All packets passed one thread, which shared the clients' cores and priority, as a tunnel does.
**We stopped that thread for 1.6 s, and the machine never recovered.** It made 24,000 dials a second, and served no page in the remaining 45 s. With 320 clients on three cores, the first fill was enough.

## The changes

| Rule | Before | Now | Without that rule alone |
|---|---|---|---|
| [A TCP session without a reply](../crates/verbs/src/tcp/silence.rs) | ends after 1 s | If it has lately been slow, or no other node answers either, it gets up to 3 s. It ends as soon as a trial connection takes under 0.25 s. | A reply that takes 1.8 s ends it. |
| Probes in a second without a reply | 25 | 7, of which four come as early as before | |
| All homes are late | Four more are opened at 0.15 s. | For 30 s after a false alarm, that waits for 0.6 s. So does a new client, and one that is joining a home. | `homes/stalls` and `homes/slow-start` dial at each stall, and at the start. |
| A standby answers first after a stall | It lends. | After a false alarm, it must lead by 0.1 s. | In `homes/uneven-stalls`, 13 to 18 of 24 standbys lend, in place of 0 to 2. |
| A hungry client with rich lenders looks elsewhere | after 0.15 s | six round trips later, and from 0.6 s after a false alarm | Not measured, and it has no planted bug. |
| Over twelve servers are down | Each gets four SYNs a second. | Those with no seat, beyond the first four, get one *knock* in 0.8 s, all in one wake-up. None is made while a home is coming back. | `homes/cut-off` sends about 120 SYNs a second in place of under 60. |

These are single runs on that machine, with the stall and then a cut of 15 s.

| Build | After the stall | SYNs a second in the cut | Full service after the cut |
|---|---|---|---|
| Before | collapses | 24,000 | not in 23 s |
| Knocks, false alarms, and longer patience only for sessions that had been slow | collapses | 11,000 | not in 23 s |
| Also patience while no node answers, fewer probes, and no polling without a session | **serves within 2.5 s, and loses no lease** | 11,000 | after 13 s |

The pause in the knocks and the rules for standbys and rich lenders came later. On real machines, the returning clients then lost no new lease.

## Options that lost

| Option | Why not |
|---|---|
| Every session waits 3 s | A silent server would hold calls up three times as long. And after a cut, TCP's own repeats can come a second later than a new connection. |
| Dial only a few servers in turn | Promise 5 gives any one server a second, so each must be tried that often. The knocks therefore still grow with the pool. |
| Use the old connection again as the next session | It still needs three round trips, each under 1 s. Not built. |
| Shake hands beside the old session, and keep the winner | The node ends the old session when it sees the new proof. A bare connection tells as much. |

## Wrong guesses

- We thought that slow replies would announce an overload. A stall comes without warning, and then ends every session of the machine at once.
- Entry 351 found that redials were no cause. That was on loopback, where no packet waits for a processor.
- **Our new log lost leases itself.** In run 7, 320 returning clients wrote their lost leases to one file. Some background threads were then blocked for 2 s without waiting for a core, and lost their new leases. Each now has its own file, and that has not recurred. We did not prove which lock it was.

## What it costs, and what is left

- A client whose network is gone altogether ends its sessions after 3 s. Its grabs and transfers are refused as early as before, but `close` can take 2 s longer.
- A knock ends after 0.2 s, except one in 32. So a cut-off client can need half a minute or more to find a lone returning server that is over about 30 ms away.
- If all homes really fail within 30 s of a false alarm, grabs can be refused for about half a second.
- A thread that gets no core for 4 s still loses its lease. And a machine whose packets wait for seconds can still stay down: 160 clients of a debug build did, on four cores that they shared with compilers and with a stalling tunnel.
- Sessions on RDMA still end after 1 s, and so do the simulator's.
