# Every tuning number has a test that fails without it

**Status:** adopted in `2986829` and `a0c5670`. The numbers are in `crates/protocol/src/base/tuning.rs`. There were 21, and are now 23.

## The problem

A number that no test needs cannot be told from a number that does nothing. Such numbers pile up, and nobody dares to delete them.

## The method

`scripts/tuning.toml` gives each number a value that takes its effect away, and names the test that must then fail. Most of those
tests are small versions of [the model](45-a-model-of-the-policy.md), and together they take 5 s. `scripts/mutants --tuning` tries every value, in about a minute.
Every ordinary run of `scripts/mutants` checks that no number is missing from that list.

## What each number is worth

The figures are simulated, at `a0c5670` ([log](runs/tuning/removals.txt)).

| Number | Load | Figure | With it | Without it |
|---|---|---|---|---|
| `IDLE_SHARE_OF_POOL` | idle | reserves | 1.9% | 5.8% |
| `IDLE_SHARE_OF_FREE` | idle, 99% held | pages trimmed a second | 0 | 330,000 |
| `IDLE_BATCHES_MAX` | one idle client | reserves | 0.012% | 1.5% |
| `BUSY_MULTIPLE` | four times the peak | reserves | 3.3% | 10.3% |
| `LOW_WATERMARK_SHARE` | 98% held | misses | 0.001% | 0.052% |
| `RATE_MEMORY` | steady | pages trimmed, of those grabbed | 0% | 122% |
| `UNUSED_AGE` | dry | pages trimmed, of those grabbed | 2% | 97% |
| `PIGGYBACK_WEIGHT` | 98% held | round trips a second | 19,022 | 22,279 |
| `OVERDUE_AFTER` | a silent server | refusals | 0 | 0.048% |
| `PIPELINE_DEPTH` | hot clients, 95% held | refusals | 0 | 0.175% |
| `CLIENTS_PER_DRY_BATCH` | dry, 2 ms away | refusals that take over 1 ms | 0.8% | 11.6% |
| `VISIT_GAP` | dry | round trips a second | 27,136 | 65,309 |
| `BACKOFF_MAX` | the suite `storms` | promises | kept | `late_return` |
| `SWEEPERS` | dry | MB a second | 16.9 | 30.5 |
| `GATHER_MAX` | two large grabs | a third client | served | starved |
| `DEEP_LANE` | dry, uneven delays | MB a second | 17.6 | 24.5 |
| `TICKET_TRIPS_MAX` | the suite `storms` | promises | kept | `late_return` |
| `EXTRA_TRIES` | dry, uneven delays | refusals, of which about 50% are inevitable | 50.8% | 51.5% |
| `TICKET_KEPT_FOR` | dry, uneven delays | the same | 50.8% | 56.4% |
| `HOLE_AGE` | a giver that is 200 ms away | its return | arrives | does not arrive in 3 s |
| `BARE_SCAN_AGE` | an empty pool | MB a second | 10.3 | 23.9 |

Two numbers came later. Their figures are from 8314090.

| Number | Load | Figure | With it | Without it |
|---|---|---|---|---|
| [`VISIT_BATCHES_MIN`](48-a-nearly-full-pool-on-a-full-machine.md) | 640 clients, 98% held | round trips a second | 26,709 | 129,899 |
| [`TICKETS_AHEAD_MAX`](49-tickets-drawn-ahead-hid-the-free-pages.md) | large transactions, and then a dry ring | MB a second | 13.0 | 17.9 |

Once clients reused their returns, four of the dry ring's tests passed without their numbers, because hardly a page reached the ring. Those tests now
use traffic in which some clients only return and the others only grab. `DEEP_LANE` is then worth 15.6 MB a second against 17.3.
The share of refusals turned out to vary more between seeds than `EXTRA_TRIES` or `TICKET_KEPT_FOR` changes it, so their test had been passing by chance. Each now has a figure that held over three seeds.
Without `EXTRA_TRIES`, 60 to 67 sweeps a second find a skipped batch, in place of 32 to 38. Without `TICKET_KEPT_FOR`, hot clients in a pool that is 95% held need 5% more round trips.

`TICKET_KEPT_FOR` is now worth the least. Three numbers are trade-offs, and removing them helped in some other load while the policy was being tuned. Without `PIPELINE_DEPTH`, four times the peak at 80% held
took 13,500 round trips a second in place of 23,600. Without `DEEP_LANE`, a pool that is 98% held behind 10 ms of uneven delay refused 2.1% of grabs
in place of 9.7%. Without `BACKOFF_MAX`, a dry pool got 6 to 11% fewer round trips.

## The numbers that were deleted

Each of these changed no figure beyond its noise in eight scarce and dry loads ([log](runs/tuning/ring.txt)). All four exist at `e601767`.

| Number | What happens now |
|---|---|
| A sweep offered a batch ahead of the head only if 8 tickets were stale. | One stale ticket is enough. |
| A scan that found spare pages was reused for 10 ms. | Such a scan is not reused. |
| Only a sweep of over 1/16 of a lap read the shared scan starts. | Every sweep that has slots to read does. |
| A kept ticket was tried again only after 10 ms. | It is tried at the next take. |

`NOTES_MAX` changed no figure either. It stays in `ring/sweep.rs`, because it bounds a work list and is not a matter of tuning. The ledger
and the lease have a few such bounds too, which we did not examine.

## A bug that this found

With `EXTRA_TRIES` at zero, seed 419 of the suite `pools` failed: a drain never got one page. No tuning number may cause that. A client counted its kept tickets,
and the batches that its last sweep had found, as part of the ring's depth. An idle client never tried them, so they counted for ever. That client took a dry ring
for stocked, and never gave its reserve back. The shipped values only made this rarer. Both kinds now stop counting after `TICKET_KEPT_FOR` (`938acb1`).
The ordeals `old_findings` and `old_tickets` test that.

## Wrong guesses

The first loads showed no use for `PIPELINE_DEPTH`, `CLIENTS_PER_DRY_BATCH`, `DEEP_LANE`, `TICKET_KEPT_FOR` or `HOLE_AGE`. Each of them matters only when the pool is nearly
full, or when some client is slow. So "changes nothing" holds only for the loads that were tried, and the four deletions rest on simulated loads alone.
