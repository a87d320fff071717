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

FIGURES

## Three smaller changes

- **The fleet's rate was overestimated by up to 1.9 times.** The planner heard a ring's old counters at the tick, and the new ones a moment later, so a whole tick's takes seemed to come at once. With that error, the first version ran short in every tick, and made 62 round trips a second in place of 53.
- **Batches count as full as they come,** which at the peak is about 90%. We did not measure that by itself.
- **Each tick moves a light client's workers on to another reserve.** They kept to one, which was refilled before it ran out, so such a client used one server for ever. In `homes/loads`, one server then carried 2.5 times the mean.

## Wrong guesses

- We expected the collapse to be a spin in the refiller's timer, a storm of wake-ups by returns, or transactions that [shrank on a link that seemed narrow](440-full-cores-passed-for-a-narrow-link.md). The counts above rule all three out.
- The first version took the lesser of the two rates for the turnover. In the model, a client that freed all its pages after a burst then took a tick's worth, and the reserves reached 4.4%. The turnover now counts only what is grabbed and returned between the same two reviews.
- It also let hot clients trade. Their cushion lasted for a millisecond, and a third of the returns were reused.
