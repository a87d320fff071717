# An idle client renews every 450 ms, and the keep-alive is acknowledged sooner

**Status:** adopted, in `5aff476` and `09e814d`. This changes the periods of [the keep-alive](03-the-node-ends-silent-sessions.md), and not its rule.

## The problem

An idle client woke every 150 ms to renew on each server, and every 300 ms to scan. Nearly all of its cost is the wake-ups and the packets. The aim was 0.4 of that processor time, the servers' side included.
Three sums stood in the way of a longer period.

- The validity window was 500 ms. It must not close between two renewals, or an idle client's reserved pages could not be grabbed at once.
- A session must survive a pause of 2 s within the keep-alive's 3 s. An acknowledgement trailed its token by three periods, so a period could be at most 333 ms.
- A mass failure must be noticed soon enough for the 5 s of promise 2.

## The options

The figures are microseconds of processor time each second for one client of four servers, with its share of the servers' time. They come from a quiet 32-core virtual machine, in alternating runs through the C library.
Each client grabs one page every ten seconds.

| Option | 640 clients | 16 clients | 10,000 clients |
|---|---|---|---|
| 150 ms, and a scan every 300 ms (`f0d1979`) | 3,193, 2,925, 3,049 | 4,809, 5,355, 5,904 | not run |
| **450 ms, with the scan in the same packet** (`0b64335`) | 1,435, 1,407, 1,415 | 3,089, 3,031, 2,725 | 1,207 |
| The same, with timers on a timerfd (`07e6aca`, removed in `63456b6`) | 3 to 5% less in the client, in two runs on a busy machine | | |
| 900 ms | Not built. A pause of 2 s would end the session, and an unreachable server's pages would be handed out for over 1 s. | | |

    scripts/workloads idle idle-wide --via c --seconds 6 --set warm_up_s=3

The chosen option costs 0.46 of the old time with 640 clients, so it misses the aim. A fleet of 10,000 costs each client no more than a fleet of 640. A fleet of 16 gains less, because each of its clients reads every seat.

## The choice

- A client renews every 450 ms, and its validity window is 700 ms. The window is also long enough for a busy client to ride out one retransmission of 537 ms.
- The scan uses the same tick as the renewal. The transport sends both in one system call, so the detector needs no knowledge of the renewal.
- A renewal that is answered within 300 ms acknowledges the token that came with its own reply. An acknowledgement then trails by two periods, and 2 x 450 ms + 2 s fits in the keep-alive's 3 s.
  A session now ends at most 3.3 s after its last renewal was posted, which is still well before the lease's 4 s.

The price is some lateness. An unreachable server's pages are refused 200 ms later, a restarted node lends 200 ms later, and a rollback under a running node is noticed up to 300 ms later.

## Wrong guesses

- Tokio wakes a thread twice for a timer of over 64 ms, so we expected a timerfd to save a tenth. It saved under a twentieth, which does not pay for a timer queue of our own.
- For some commits, idle clients still renewed every 150 ms, because a method's name did not say what it returned. The simulator's test of the cost of watching now bounds an idle client's bytes.
