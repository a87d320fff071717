# 421. Wardens write a board of spare pages, and clients date it by asking

**Status: stands.** [Homes](../docs/homes.md#the-board) describes it.

## The problem

A client with [four homes](420-homes.md) must still get any free page within a second, and `Empty` must speak for every server. The prototype opened all servers when a client was hungry.
In a shortage everybody is, and each client then made 1,215 round trips a second on 32 servers. That remains the way without a warden.

## Dating a proof

`Empty` may rest on a proof for 0.3 s. A warden's WRITE can land at any later time, and clocks are never compared.

| Option | Why not |
|---|---|
| The warden writes the proof's age | The WRITE may have been held up for seconds. `board-is-dated-by-its-reading` plants that. |
| The node's uptime from the handshake | The allowance for drift is 0.3 s after a session of 15 s. |
| The keep-alive's timestamps | They are missing without the keep-alive, and lag on RDMA. |
| The warden counts rounds, and the client waits for two | Sound, but each warden needs a board of its own. |
| **The client raises a counter, and the board says which value it answers** | Chosen. Any warden's board is valid, so all write to one place. The same counter tells wardens how many clients are hungry. |

The price is that the first `Empty` takes 60 to 120 ms, where a client with a seat everywhere needed a few round trips. So a client goes on asking ten times a second for 30 s after a refusal.
A caller that asks more seldom than that, and waits for under 0.1 s, gets `Busy` each time.

## Wrong guesses

- **We thought that free pages always show in a ring.** A client that sees no waiter reuses its returns, with no verb at all. Or it takes them back from the ring within a millisecond. A client on other servers then starves, as `homes/burst` shows.
  So a warden stands on the wait lists of dry rings while any client is hungry.
- **We sent hungry clients to every batch that the board showed.** Each page that they fetched pinned a seat. In `homes/shortage`, with 24 servers, a client then had 21 open.
  Now it waits 0.3 s for its turn while pages pass through its own rings. With larger servers, which that scene got in the same step, it has about ten.
- **We tried the richest servers two at a time.** A client that was cut off from 96 of 128, which the warden reached, took 5 s to try one that it could reach. The tries now multiply.
- **We voided the proof whenever the client stopped borrowing from a server.** That gave `Busy` for 0.1 s in an exhausted pool. The board covers that server too, so only a grab that races with the change must look again.
- **A store called the pool full in the moment in which the last servers were being opened.** They were no longer passed over, and did not answer yet.

## What is left

- Without a warden, a shortage opens every server. A review costs time in proportion to the open servers, so a client with pages on a thousand of them is slow.
- A single burst of returns that its returner takes back at once lies in the ring for only about 0.11 s. A hungry client that is more than a few milliseconds from that server misses it.
  That breaks promise 4. Of 60 seeds of `homes/burst`, none fails at a round trip of 2 ms, 34 fail at 5 ms, and all from 10 ms. With four servers, none fails up to 50 ms. [Decision 552](552-the-proxy-waits-for-a-newcomer.md) has moved that bound to 20 ms.
- One held page pins a seat, so a client's seats fall back to four only as fast as it returns what it fetched in a shortage.
