# Each client watches as far as its sixteenth running successor

**Status:** adopted, in `5aff476`. This replaces the choice of seats in [decision 4](04-clients-watch-their-neighbours.md).

## The problem

At `f0d1979` every client read every lease word once in 2.4 s, and at every scan while any neighbour was overdue. Each join read every lease word too. A fleet's cost
therefore grew with the number of clients times the number of seats. A busy fleet, in which some neighbour is always late, made itself busier. Five constants held that in check.

The periodic read was there for a reason. A mass failure must be timed in one lease and not in waves, and the watchers of a dead client may die just before they reclaim it.

## The options

The figures are bytes that one server reads and writes for each idle client, in simulated time. They include 0.7 kB/s for renewals and the lanes' counters. Half of the fleet dies at once,
and there is no warden. Fleets of up to 2,560 have 4,096 seats, and the fleet of 10,000 has 16,384.

| Option | kB/s with 16, 640, 2,560 and 10,000 clients | kB/s after the deaths, with 640 and 10,000 | kB for a join, with 640 and 10,000 | Seconds until all are reclaimed |
|---|---|---|---|---|
| 16 seats, and every seat each 2.4 s (`f0d1979`), by arithmetic | 15, 15, 15, 56 | 110, 80 | over 130, over 520 | |
| Every client reads every seat | 74, 74, 74, not run | 79 | 146 | 4.3 |
| As far as the 4th running client | 17, 1.1, 0.83, 0.83 | 2.8, 6.5 | 10, 6.1 | 5.4 |
| As far as the 8th | 35, 1.6, 0.94, 0.94 | 2.4, 1.4 | 15, 8.3 | 4.6 to 5.2 |
| **As far as the 16th** | 74, 2.5, 1.2, 1.2 | 3.6, 1.5 | 24, 12 | 4.4 to 4.5 |

    git checkout c941eb7    # then set SUCCESSORS in lease/detector/window.rs to 4, 8, 16 or 16384
    cargo test -p keelring-sim --test watching -- --ignored --nocapture

Two more designs were worked out on paper, and not built.

| Option | Why not |
|---|---|
| A clock word on the server, which one client advances and every renewal copies | One READ would tell a lease's age, so one client could watch for all. But the clock's steps, and the time to replace the client that advances it, add about 2 s for each failed reclaimer. The 5 s would not hold. |
| The lease word holds the node's own time | Leases would depend on the node's CPU, also without the keep-alive. |

## The choice

A window that reaches 16 running clients gives each seat about 16 watchers, whatever the size of the fleet. With 16, the death of half the fleet leaves nearly every window with a running
client, so hardly anybody reads every seat. The window is also a sample from which the client estimates the size of the fleet, to within about 30%.

| Part | Why | Test that fails without it |
|---|---|---|
| Clients sit at random. | A join reads 16 words, and machines that fail together are not neighbours. | `watching` |
| A window grows when it has fewer than 8 clients that may be running. It takes in every seat when it has none. | A mass failure is timed in one lease. Clients that read every seat are a window apart, so there is no storm. | `watch-never-widens`, `watching` |
| After half a lease, a detector sets the lease word's suspected bit. | The count survives the death of every watcher. This replaces the periodic read. | `suspicion-forgotten`, `suspicion-evicts` |
| A client does not rely on a newcomer until the newcomer has stayed for a lease and a quarantine. | Short-lived clients would otherwise hide a dead seat for ever. | `newcomers-trusted` |

A lone survivor of 640 clients has reclaimed the other 639 seats after 5.2 to 5.6 s, when they hold no pages. [`timing.rs`](../crates/protocol/src/base/timing.rs) checks the sum for the worst case.

## What it costs

- A fleet of 16 clients or fewer reads every seat, which is five times as many bytes as before. [Decision 53](53-an-idle-client-renews-every-450-ms.md) has the processor time.
- The clients that join a new fleet first keep their wide windows for 34 s. A joining fleet therefore costs each client a logarithm of the fleet's size.
- A renewal that was paused for over 2 s takes one more round trip, because its first CAS loses to the suspected bit.

## Wrong guesses

- The suspected bit makes a late CAS lose after half a lease, so the old test of [late renewals](32-the-heartbeat-tells-the-time.md) no longer needed the heartbeat's rule. We nearly removed the rule. The sum says that the
  worst case still needs it, and a sharper test in the suite `leases` now catches its planted bug. The old test still runs.
