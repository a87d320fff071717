# Round trips in a pool that is 95% full

**Status:** two changes each saved about a tenth, and we took both back. The target of 32 round trips a second is still missed.
The figures are simulated, from one seed each, unless they are said to be real. [A patch](1402/switches.patch) on 6a82d6e7 has a switch for each option, and counts a real client's round trips by step.

## The problem

At 95% held, a client of the large pool makes 42 to 78 round trips a second, against 23 in a calm pool. `keelring-lab sim --full-pool` shows two different causes.

| Case | Round trips | Returns through the ring | Where they go |
|---|---|---|---|
| `large-even-82-on-32` | 23 | 99% | Two for each visit, at 4.1 servers. |
| `large-even-95-on-32` | 47 | 99% | Five servers. About a quarter of the gives first draw and claim their slots, and busy clients take between their ticks. |
| `skew-95-on-32` | 61 | 11% | The pool counts as tight. Six gives and four takes cost four each, renewals 12, and the board and the ledger 2 each. |

A visit takes two round trips only at a *deep* ring, where its slots were claimed one visit ahead. [A ring counts as deep](../crates/protocol/src/lease/pace.rs) if it would last for 2.25 visits, which is about a second. At 95% held the rings have about that much.

## The limit

A return must reach its ring within 460 ms, and a give takes at least two round trips. So a client that passes its returns through the rings makes at least 4.4 round trips a second for each server whose pages it holds.
**With more than seven such servers, 32 round trips and 90% through the ring exclude each other.** `skew-95-on-128` has ten, and real clients on 400 servers have over ten connections.
Where the rings are too shallow for slots that are claimed ahead, the figure is twice as high. With tightness switched off, `skew-95-on-32` had 80% through the ring, and 176 round trips.

## A ring that lasts for one visit

With [this patch](1402/ring-lasts-one-visit.patch), a ring is deep if it lasts for 1.35 visits. A slot that the next visit does not fill is then let go at that visit.

| Case | Without it: round trips; through the ring | With it |
|---|---|---|
| `large-even-95-on-32`, seed 0, to which we tuned | 47; 99% | 42; 99% |
| The same on 8 servers of four times the size, seed 21 | 37; 99% | 33; 99% |
| `large-even-95-on-32`, seed 11 (*) | 45; 99% | 41; 98% |
| `large-uneven-95-on-32`, seed 11 (*) | 66; 84% | 64; 89% |
| `large-even-82-on-32`, seed 11 (*) | 24; 99% | 24; 99% |
| `skew-90-on-32`, seed 11 (*) | 94; 96% | **99**; 99% |

The rows with (*) also had the first loser below, which acts only in a tight pool. With both, refusals at 99 and 99.5% did not rise in four cases, the reserves stayed under 3.2%, and a client's servers within 0.3, except for 11.2 in place of 10.3 in `skew-95-on-128`.

**We took it back, because a ring that runs dry then has more unfilled slots.** In the model of `a_taker_that_loses_a_race_draws_again`, the refusals that took over 1 ms rose from 0.3 to 0.75% to 0.8 to 1.3%, in ten seeds.
That test failed, and so did two that limit the bytes read at a dry ring. To have the gain, takers must first learn to pass such slots cheaply. Today each costs up to three further tries, and later a sweep.

Slots that are claimed ahead count in a ring's depth, so more rings look fuller than they are. Clients in `homes/glances-at-a-wide-board` read the board once a second in place of twice.
In real runs of `full-32+on-128`, with a looser rule than this one, the second in which the pool ran dry had about 40 claims for each client in place of 16.

## What else lost

| Option | Its gain | Why it is not in |
|---|---|---|
| [In a tight pool, takes stay open at any ring with four spare batches](1402/takes-ride-on-renewals.patch) | `skew-95-on-32` went from 57, 56 and 58 to 51, 55 and 51, with the same share through the ring. On 128 servers it went from 81 to 86. | `homes/sick-in-a-full-pool` failed. A draft failed it in 2 seeds of 10, against none. We did not find the cause. |
| A deep ring needs two batches in each lane, and not four | 1 or 2 round trips | `grabs/ring-runs-dry` failed in 38 seeds of 48. |
| It needs a batch for every second client, and not for each | 1 | Clients stopped reading the board in a pool that was 90% full. |
| A taker that has won a batch does not wait for a giver | 1 | Too little for a further rule. |
| Draw by FAA from shallower lanes | None | |
| Ledger segments always come with a commit | 1 in a tight pool | Too little to tell from noise. |
| A tight window of 150 ms of demand, or of 400, in place of 250 | 50 and 66, against 54 | The shorter window wakes the client more often, and [missed more](1000-a-client-for-a-full-pool.md) when it was last shortened. |

## Wrong guesses

- We took the extra draws for lost races on stale counters. They are mostly the takes of busy clients between their ticks. A take draws from one lane, and a lane of this slice has about twelve batches.
- [Entry 1220](1220-openings-follow-their-answers.md) suggests correcting the rings' apparent depth. That would make clients call the pool tight at 95%, where the model's share through the ring is then about 10%. So we did not try it.

## What stands in the way

The number of servers on which a client holds pages. Each costs 2.2 round trips a second while it is idle, and 4.4 to 9 while returns pass its ring. Nothing yet moves a client's holdings back to fewer servers in a tight pool, where it reuses each page on the server that it came from.
