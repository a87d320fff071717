# A taker that is just behind its giver tries again

**Status:** adopted, in `8f72ce9`. The retries, and the sweep after stale tickets, stand. The caps on reserves and outboxes in the last section have been replaced by one budget
(decision [41](41-one-budget-for-the-reserves.md)).

## The problem

With 98% of the pool held, 7d6585f missed 97% of its grabs, at 1.1 atomics a page. The held
share *fell* to 65%, so a third of the pool was free and nobody could get it.

**The cause.** Hungry takers drew each ticket as soon as a giver had drawn it, found the slot still FILLING,
and passed it. So nearly every batch became a skipped batch. Sweeps would have found them, but a sweep began
only when every lane looked empty twice running, and with 160 givers some tail had always just moved.
The simulator had not seen it: a few clients do not keep the tails moving.

## The options

Runs are at a quarter of full size, as in [decision 14](14-refill-at-each-renewal.md).

Each row is one run of `keelring bench workloads/scarce.toml`.

| Option | Commit | Misses |
|---|---|---|
| A taker passes every slot that is not FULL | `7d6585f` | 97% |
| **A taker tries again, and stale tickets start a sweep** | `8f72ce9` | 0.12% |

## The choice

**What we changed** (8f72ce9), after which the same run missed 0.12% with no cold grab:

- A taker just behind its giver tries the slot three more times, which is how long a give takes. It is a
  bound, not a wait: a stalled giver costs one taker three round trips.
- A take whose tickets were all blanks starts a sweep, whatever the counters say.
- A sweeper takes a few more skipped batches than it needs, and sheds them ahead of the heads.

We changed the three together and did not measure them apart.

## Wrong guesses

**How much may a client hold when pages are short?** The reserve and the outbox are each capped at a multiple
of the client's share of the ring. We first took twice the share, blamed it for the collapse above, and
halved it. That was a wrong guess: with the real cause gone, twice the share costs 13% less CPU (one run
each, side by side on a shared machine) and misses no more, so it is back (5d469c4).

## Reserves and outboxes in a shortage

**Two hoards that we had not thought of.** The simulator found an idle client that shed its last page, saw a
ring that was no longer empty, and took the page back, for ever. The independent check found a client that
sipped ten pages a second and kept hundreds for seconds, because its long memory of demand outlasted a
burst. While the ring is low, only the last tenth of a second counts now.

**Bulk returns.** When 160 clients free 25 M pages at once, their gives queue in front of everybody's refills.
A large outbox is now given over half of its linger, unless the ring would miss those pages.
