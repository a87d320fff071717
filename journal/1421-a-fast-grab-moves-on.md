# 1421. A fast grab moves on to the next reserve

**Status:** stands. The code is `another_server` in `cache/warm.rs`.

## The problem

[1420](1420-a-woken-grab-waits-for-two-misses.md) made a woken grab in `tidewell` 40% shorter, and its misses stayed as they were. So misses do not only follow the time in grabs, as [570](570-several-pages-have-a-fast-path.md) held.
The histograms of four fleets that ran side by side, with 4 million calls each, show why.

| Calls that took, us | 6.4 to 12 | 12 to 25 | over 25 | Missed, % |
|---|---|---|---|---|
| C, before 1420 | 1,597 | 916 | 1,074 | 0.044 |
| Rust, before 1420 | 1,616 | 321 | 750 | 0.025 |
| C, with 1420's first two changes | 1,305 | 1,221 | 785 | 0.044 |
| C, with this too | 99 | 253 | 767 | 0.024 |

A client's four reserves run out in turn, and about nine times a second a grab found its own too short. It then took the slow path, only to pop from the next reserve. A profile put that at about 13 us, since all of its code and data are cold.
Through Rust it mostly ended just under the 12 us of a miss, and through C often just over.

## The choice

The fast path now looks for the next server, in the slow path's order, that answers and has enough pages by itself. It makes that the thread's choice, and pops there. It does not after an eviction, and the planted bug `evicted-grab-moves-on` shows that.
Everything else still takes the slow path: an unreported loss, a pause after a flush, a suspect server's pages, and pages from several reserves.

One thing differs. A grab of several pages used to empty the short reserve first. Now the few pages stay there until a thread comes round again, as they do when a tick moves the workers on.

| `tidewell` through C, in slices side by side: missed, % | Run 1 | 2 | 3 |
|---|---|---|---|
| Before 1420 | 0.058 | 0.043 | 0.045 |
| With 1420's first two changes | 0.063 | 0.054 | 0.046 |
| **With the rest of 1420, and this** | **0.029** | **0.022** | **0.021** |

In all these runs, at least 99.8% of the returns passed the ring.

A nearly full pool gains more. These are two runs of `scarce`, before 1420 and with both entries. We did not time the entries apart there.

| | Before | Now |
|---|---|---|
| Missed, % | 0.13, 0.15 | 0.047, 0.054 |
| Median; p99, us | 0.18; 3.7 and 3.6 | 0.06; 1.6 and 1.5 |
| Returns that passed the ring, % | 20, 20 | 22, 21 |
| The background's cores; all cores | 0.32, 0.32; 1.16, 1.16 | **0.35, 0.35**; 1.07, 1.06 |

We do not know why the background takes 9% more there. Small reserves that change rings often would explain it.

## Remnants

On a quiet machine, `near-skew+on-32` at 95% made 98, 108 and 90 round trips a second, against 88, 88 and 81 at 80dc559a. Its misses fell from 0.05 to 0.02%. A library with only this entry and 1420 showed the same rise.
We guessed that the few pages which a thread leaves behind grow old, and that each such remnant then costs a visit.

So we tried [a thread that passes no reserve with a page](1421/pass-no-page.patch). It serves a large grab from a later reserve, and keeps its place. A draft made 77 to 84 round trips on a busy machine, against 86 and 95.
On the quiet one it made 85, 104 and 88, against 95, 91 and 81 at 80dc559a, which is no clear gain. **We took it back,** because an independent test showed what it costs. A thread that grabs only 33 pages at a time never takes the remnant, so every search begins there and ends at the same reserve.
The fullest of four servers got 48% of its pages, and up to 85%, in place of 30%. The guard is `batch_grabs_crowd_one_home`.

So this entry costs a tenth to a fifth more round trips in a wide and tight pool. To take the remnant and the rest in one fast grab should avoid both, and is untried.

## What stands in the way

The calls of over 25 us remain, and we take them for interrupts and preemptions. They follow the time in timed calls. Nearly 60% of the time in the shorter calls is in the warm ones of about 50 ns, of which `--via nothing` takes 30.
In the library's grab of one page, the CAS has 23% of the samples, and the reading of the cycle counter 20%.
