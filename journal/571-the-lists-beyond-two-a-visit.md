# 571. Where the lists beyond two a visit come from

**Status:** stands. It amends [441](441-a-client-trades-at-its-tick.md) and [450](450-a-visit-of-two-round-trips.md).

## The problem

Two lists for each of four servers make 17.8 a second. A client of `tidewell` made 21, and one of `wide` 29 to 39. A list of `wide` costs the client 87 us, so its pages cost 300 ns where the peak's cost 110.
The simulator's model hides some of that, since it scales the batches down and not the bound on a transaction. So we logged every list of a real slice, a sixteenth of each fleet.

| Cause | Remedy |
|---|---|
| A light client aims to have 1,400 pages left at its tick, but a tick's grabs vary by 1,200. So it refills early in most periods. | Its cushion is three batches, or what an idle client keeps if that is less. |
| A short give let go of the slots that were claimed ahead, and then merged in six lists. Those slots became holes, and each cost some taker two more. | A merge uses those slots, and takes four lists. |
| Workers empty one reserve at a time, so a busy client wants over 8,192 pages from that server. A larger transaction had to be earned in the last 25 ms. | A prompt commit earns half as much again for the next tick, up to 16,384 pages. |
| Records have 40 to 270 KB, so the spare segments often fall short. | We tried half as many again. That gained little, and hid a planted bug from `grabs/cold-round-trips`. |

## What each gains by itself

These are lists a second for each client, in single runs of 5 s. Repeats differ by about 0.3.

| | `tidewell` | `wide` | `wide`: most reserved; through the ring |
|---|---|---|---|
| Before | 20.9 | 29.0 | 2.4%; 97% |
| The cushion | no change, by design | 26.4 | 3.4%; 99% |
| The merge | has none | 27.7 | 2.5%; 97% |
| The larger transaction | 20.5 | not run | |
| More segments, **dropped** | 20.4 | not run | |
| A turnover that is averaged over 1.2 s, **dropped** | 20.9 | 30.3 | 2.3%; 96% |
| All five | 20.7 | 25.9 | 3.3%; 99% |

At full size, with all five, the peak went from 21 to 20 in three runs of three, and its background from 3.1, 3.1 and 2.8 cores to 3.1, 3.0 and 2.7. The cushion's price is a percent of the pool.

## Wrong guesses

- We expected the noisy estimate of the turnover to matter most. Smoothing it gained nothing.
- We expected two lenders to need fewer lists than four. In slices with eight servers, a client made 20 to 60. Its first fill had spread its pages over most servers, and each of those then gets a few returns at every tick, for a minute or more. Such a give is a merge. The runs differed too much to show any change.

## What is left

A short give costs four lists, and cannot wait, because of promise 4. Letting short batches into deep lanes would make that two. But the ring has room for every page only if its batches are half full, so it would need a quarter more slots, and takers would get crumbs.

One list a visit would need the finish of a give behind its commit, on the same list. With the keep-alive a fenced client's session is dead, so that would nearly always be safe. It would make the safety of ids rest on clocks, and an eviction fences at once. We did not build it.
