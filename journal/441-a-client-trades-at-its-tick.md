# 441. A steady client trades its pages at its tick

It replaces [235](235-a-busy-client-visits-its-servers-in-rotation.md), and amends [175](175-one-window.md).

## The problem

A client of the peak made 9.6 transactions a second, which is close to the 8.9 that four leases need. But it made them one at a time, and its thread slept 41 times a second. After each sleep the processor's caches are cold.

`wide` collapsed when the machine was nearly full. We reproduced that on three cores, through C, with each client's usual load and share of the pool:

| Before any change | 256 clients | 366 clients |
|---|---|---|
| Missed, % | 0.1 | 25 to 41 |
| Background cores | 0.86 to 0.94 | 1.9 |
| Round trips a second, for each client | 46 | 44 to 48 |
| Sleeps a second, for each background thread | 29 | 44 to 47 |
| Processor time for each round trip, us | 73 to 80 | 108 to 120 |
| Returns through the ring, % | 21 | 22 to 25 |

## The cause of the collapse

No thread spun, no function had over 5% of the profile, and the round trips did not rise. **The wake-ups did.**
While there is a free core, replies come back before the thread has gone to sleep, or several come together. On full cores a reply takes 10 to 30 ms, so each one wakes the thread by itself, and the thread runs all its code from cold caches.
That makes each round trip half as dear again, which keeps the cores full. The background threads outrank the workers, so the workers get what is left.

The clients of `wide` also made that worse for themselves. Their refills were small, so they reused their returns first. But a reused page must be grabbed within 0.8 s of its return, and each tick still had leftovers to give to every server.
So they made all the round trips of the ring for a fifth of its pages, and woke between the ticks to reuse.

## The choice

The remedy is fewer wake-ups and fewer round trips, in a number that the load cannot raise. A client's *turnover* is what it both grabs and returns in a tick. Its window now has room for that, above a cushion.
At its tick it gives its returns and takes as many, with all its servers at once, and then sleeps until the next. A refill between ticks takes only what lasts until then.

| Option | Outcome |
|---|---|
| Rotation, as before | One wake-up for each server and tick, and more for the timer. |
| Two servers at each half tick | On paper. It needs no larger window, but wakes twice as often, and needs renewals that move. |
| Every client's window lasts for a tick | On paper. The reserves would reach about 7% of the pool after a burst, since the window follows the grabs alone. |
| **Only the turnover does** | Chosen. The ticks are spread out, so the fleet has half of its turnover in reserve. |

A client keeps the former window if it returns under half of what it grabs, needs more than one transaction can move, makes large grabs, has a slow server, or finds the pool nearly full.
Such a client has lost the rotation, and so visits each server at the tick besides its refills.

## The figures

All are single runs through C on a busy machine, with a build without link-time optimisation unless it is commit 6a707ae7. **None is at full size.**

This change by itself, with four round trips for each transaction, in 64 clients of the peak on three cores:

| | Rotation | Trading |
|---|---|---|
| Sleeps a second, for each background thread | 41, 42 | 16, 17, before the estimate below was repaired |
| Background cores | 0.64, 0.61, 0.54 | 0.59, 0.65, and 0.50 after that repair |
| The nodes' cores | 0.17, 0.17, 0.18 | **0.21, 0.24, 0.24** |
| Missed, % | 0.054, 0.050, 0.052 | 0.055, **0.070, 0.076** |
| Round trips a second, for each client | 50, 50, 51 | 62, 62, 53 |
| Most reserved, % | 2.6, 2.6, 2.9 | 2.5, 2.6, 3.4 |

So by itself it saves about a tenth of the background's time, which is within this machine's noise, and it may cost the nodes more than that. We guess that four nodes which wake at once on three cores disturb the workers more.
With 213 clients of `wide`, rotation tipped over once, with 2% missed and 1.4 background cores. Trading missed 0.08% twice, with 0.9 and 1.06 cores, and 72 and 96% of the returns passed the ring in place of 22%.

These are on two cores, and also have the visits of two round trips, the ledger of positions and the new event loop:

| | 6a707ae7: missed, %; background cores | Now |
|---|---|---|
| `touch`, 53 clients | 3.8; 0.55 | 0.055; 0.26 |
| `wide`, 197 clients | 55; 1.37 | 0.076; 0.84, with half of the grabs over 50 ms late |
| `wide`, 244 clients | 46; 1.34 | **74; 1.40** |

**The collapse has moved, and is not cured.** Beyond the tipping point, the work for each page still rises, because a client's visits cost the same however few pages its starved workers move.
A client of `wide` still makes 38 round trips a second, where two for each visit would be about 20. About seven are second draws and claims, and three claim or release ledger space.
We did not build the two remedies that remain: a thread that sleeps through several slow replies before it handles them, and a strained client that only renews.

## Large grabs

`large` refused nothing, and missed because each grab woke the background thread. That thread outranks the worker, and often took its processor in the middle of the grab. The timer was already firing about every 55 ms.
Now a worker wakes the thread only when a second grab comes before the timer. These are 32 clients on two cores, twice in turn:

| A worker wakes the thread with fewer grabs at hand than | Missed, % | Returns through the ring, % |
|---|---|---|
| Three, as before | 3.6, 2.0 | 99.7 |
| **Two** | 0.44, 1.2 | 99 |
| One | 0.40, 0.44 | 91, 89 |

One would miss least, but reuses too much. We did not build [admission of large grabs](175-one-window.md#the-options), since no grab here was refused, nor a window for each server, since the tick now fills all of them together.

## Three smaller changes

- **The fleet's rate was overestimated by up to 1.9 times.** The planner heard a ring's old counters at the tick, and the new ones a moment later, so a whole tick's takes seemed to come at once. With that error, the first version ran short in every tick, and made 62 round trips a second in place of 53.
- **Batches count as full as they come,** which at the peak is about 90%. We did not measure that by itself.
- **Each tick moves a light client's workers on to another reserve.** They kept to one, which was refilled before it ran out, so such a client used one server for ever. In `homes/loads`, one server then carried 2.5 times the mean.

## Wrong guesses

- We expected the collapse to be a spin in the refiller's timer, a storm of wake-ups by returns, or transactions that [shrank on a link that seemed narrow](440-full-cores-passed-for-a-narrow-link.md). The counts above rule all three out.
- The first version took the lesser of the two rates for the turnover. In the model, a client that freed all its pages after a burst then took a tick's worth, and the reserves reached 4.4%. The turnover now counts only what is grabbed and returned between the same two reviews.
- It also let hot clients trade. Their cushion lasted for a millisecond, and a third of the returns were reused.
