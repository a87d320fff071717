# Draw tickets by FAA, and by CAS only in a shallow lane

**Status:** adopted, in `9221202`. The code is in [`ring/ticket.rs`](../crates/protocol/src/ring/ticket.rs).

## The problem

A client must learn which slot to try. An FAA on the counter always gives an answer, but
may run the head past the tail. A CAS cannot overshoot, but loses to anyone who drew since we last looked.
Either way the batch changes hands by a CAS on its slot, so only speed is at stake.

## The options

Commit 4354e78 has three sides behind `KEELRING_DRAW`, and 9221202 removes the switch:

- `faa`: FAA on heads and tails. A CAS only pulls up a counter that has fallen behind.
- `cas`: CAS on heads and tails, from the value last seen, up to six tries a transaction.
- `mixed`: FAA, but CAS on the head of a lane with fewer than 16 batches to spare.

Each side ran three times in turn, on top of 4dfc82a, with seeds 1 to 3. The machine was shared
(load average 90 to 430 on 32 cores), so trust the atomics and the refusals more than the rates.

### Many clients on one head

    keelring bench workloads/plain.toml --seconds 3 --set warm_up_s=1 --set pool.servers=1 \
        --set clients.count=32 --set clients.threads=1
    # nearly dry: add --set pool.pages_per_server=1024 --set pool.held_share=0.98 --set load.drift=0

| Ring | Side | Atomics a page | Refused | k pages/s |
|---|---|---|---|---|
| stocked | mixed | 7.0, 7.1, 7.0 | 0.2, 0.4, 0.4% | 41, 18, 19 |
| | faa | 7.0, 7.0, 7.0 | 0.3, 0.4, 0.6% | 39, 27, 22 |
| | cas | 16.0, 16.4, 16.4 | 25, 28, 25% | 9, 8, 8 |
| nearly dry | mixed | 11.7, 11.7, 11.9 | 16, 15, 18% | 11, 11, 11 |
| | faa | 13.1, 12.2, 12.5 | 21, 19, 18% | 9, 11, 12 |
| | cas | 16.4, 17.0, 16.8 | 23, 25, 25% | 9, 9, 8 |

On a stocked ring, `mixed` and `faa` run the same code, so their rates show how noisy the machine was.

### A tenth of Tidewell

    TENTH="--seconds 5 --set warm_up_s=2 --set clients.count=64 --set load.pages_per_s=2.55e6 \
           --set pool.pages_per_server=6710886"
    keelring bench workloads/tidewell.toml $TENTH --set clients.threads=8
    keelring bench workloads/scarce.toml $TENTH
    keelring bench workloads/scarce.toml $TENTH --set clients.threads=8 \
        --set pool.held_share=0.998 --set load.drift=0

| Held | Side | Atomics a page | Background cores | Misses, % |
|---|---|---|---|---|
| 82% | mixed | 0.0091 | 0.74 to 0.82 | 0.053, 0.051, 0.047 |
| | faa | 0.0091 | 0.75 to 0.78 | 0.049, 0.046, 0.050 |
| | cas | 0.0122 | 0.97 to 1.00 | 0.068, 0.063, 0.079 |
| 98% | mixed | 0.0125 to 0.0137 | 1.22 to 1.53 | 0.11, 0.12, 0.11 |
| | faa | 0.0120 to 0.0131 | 1.21 to 1.38 | 0.11, 2.4, 0.09 |
| | cas | 0.0136 to 0.0144 | 1.21 to 1.38 | 0.10, 1.5, 0.10 |
| 99.8% | mixed | 0.028 to 0.091 | 2.3 to 6.7 | 18, 25, 7 |
| | faa | 0.026 to 0.098 | 2.2 to 6.3 | 9, 24, 27 |
| | cas | 0.038 to 0.094 | 2.8 to 6.4 | 13, 22, 10 |

The 2.4% and 1.5% are runs in which the machine starved the clients hundreds of times. We first ran the 82%
rows with 48 threads: the atomics were much the same, but starvation cost `mixed` 4% of one run and `cas` 8%
of another. At 99.8% the free pages last 20 ms, every side misses a lot, and noise hides any difference.

## The choice

**CAS alone loses.** Under contention it refuses a quarter of the grabs from a ring that has plenty. Even
at Tidewell's shape, where two draws seldom meet, it costs a third more atomics and about a quarter more CPU.
A client looks at the counters a few times a second, so its first CAS expects a stale value.

**`mixed` stays, narrowly.** We expected FAA alone to do badly when pages are scarce, and it did not: a
taker never asks for more than the depth that it saw, and the sweep mends an overshoot. The CAS earns its
few lines only on the nearly dry plain ring, with 6% fewer atomics and somewhat fewer refusals. Even there,
FAA alone had fewer misses (77% against 94%), since more of its grabs found a page left in the reserve. At 98%
held, FAA alone used about 4% fewer atomics, which is within the spread of the runs.

## Wrong guesses

We expected FAA alone to do badly when pages are scarce. It did about as well as the mixed form.
