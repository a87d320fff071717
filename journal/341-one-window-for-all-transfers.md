# All of a client's transfers share one window of bytes

**The problem.** On 1 Mbit/s, [a client's own transfers cost it leases](bug-many-channels-starved-renewals.md). Each pool counted its busy channels, but nothing counted bytes, nothing added the servers up, and submitted transfers were not paced at all.
With real processes and four servers behind one queue, a burst made that queue 3.8 s long, and cost six leases in 30 s.

## The decision

Every list, handshake and probe needs room in [two windows](../crates/protocol/src/client/transfer/link_window.rs) of one kind: its session's, and its client's. The pools' pacing is deleted.

A shared window had been put off because it must forget the bytes of a silent server or a stalled thread, and needs a fair queue.

- **Bytes are numbered, and never given back.** An answer shows that all earlier bytes have left the queue, or are not in it. So anything that is stuck counts only until a later list, probe or renewal is answered.
  The bytes of a transfer that has timed out go on counting, which is right, since they are still in the queue.
- **A session can always post one page,** so no server stops another. That is why the promise asks for 125 kbit/s for each server.
- **Waiters poll,** and those that have waited for 50 ms go in order. No thread waits for another to wake it.

The same burst now makes the queue 0.46 s long, and costs no lease.

## What was tried

The scene `links/any-burst` has up to eight servers, and fails if a session breaks or a thread gets no turn.

| Design | Seeds that failed |
|---|---|
| Each session earns a window, and borrows beyond it from one credit of 64 KiB | 3 of 12. The earned windows and the credit add up. |
| One window for the session, and one for the client | 2 of 150 |
| The same, but a list earns at most four times its own bytes, and a waiter that is served lets the others ask first | 0 of 150 |

In the second design, a tiny list that completed just after several large ones was credited with their bytes.

Two more were only thought through. A rate with a virtual clock is fair and forgets by itself, but does not slow down when the queue grows. A first window that is divided by the number of servers costs a lone 32 KiB write a second round trip.

## The cost

Each list makes three more atomic updates to a cache line of its session, and three to one of its client. After an idle second, a burst begins with 48 KiB and a page for each server.
While large transfers fill a link, a small one must wait for room too. A stalled thread that has the whole window delays the others by 30 ms and a round trip. Writes that have all timed out can fill it until the next renewal.
