# A warden has a thread for each server

**Status:** adopted, in `d28efe7` and `f8b7353`.

## The problem

A crashed client's pages are promised back within 5 s of its lease's expiry. A reclaimer must
read the ledger and give every page, so there is a volume at which that fails.

**What was slow.** A quarter of the pool only just made it. The warden spent 45 ns of CPU a page, and did all
four servers on one thread. A third of that went on cancelling pairs in the ledger's buckets, which it did
even if a bucket had not changed. We changed both together, and did not measure them apart:

- A bucket remembers that it is settled (d28efe7).
- A warden has a thread for each server (f8b7353). A client keeps its one thread, so run a warden if single
  clients hold tens of millions of pages.

## The options

The table compares the code before and after those two changes.
`reclaim_s_max` ends when a worker has the last page, so it includes that page's wait in the
ring: seconds in a stocked pool, and for ever with no load. We added `seats_emptied_s_max`, which ends when
the last page is in the ring. It reads the allocator's own books, so no verdict uses it; the drain that
follows still accounts for every id.

    keelring bench workloads/tidewell.toml --seconds 12 --set warm_up_s=1 --set clients.threads=4 \
        --set load.pages_per_s=1e5 --set load.drift=0 --set load.spread=0 \
        --set clients.count=1 --set pool.held_share=0.25 --set 'fault=[{kind="kill",at_s=1,count=1}]'

That is the full pool of 4 x 67,108,864 pages, and one warden. The machine has 32 cores and was shared, so
the columns give its load average. Every run is here, in seconds from expiry.

| Killed | Pages | Before, load 110 to 400 | After, load 80 to 180 | After, load 25 to 40 |
|---|---|---|---|---|
| one client with a quarter | 67 M | 3.6, 4.3, 3.7, 4.4 | 1.8, 1.5, 1.3 | |
| one with half | 134 M | **9.5** | 2.4, **7.0** | 2.5 |
| one with 99% | 266 M | **18.4** | **6.5**, 4.3 | 3.5, 4.5, 4.2 |
| all 64 clients, with a quarter | 67 M | | 1.4, 1.6 | 1.2, 1.2, 1.1 |
| all 64, with 99% | 266 M | | 3.8, **6.2** | 3.0 |
| 32 of 64; the others reclaim too | 110 M | | 1.0, 1.4 | |
| one of two, with a quarter, and no warden | 67 M | | | 3.0 |

## The choice

Both changes stay.
Given a core for each server, a warden brings back 15 to 19 M pages a second on each. So the 5 s
hold up to about **70 M pages a server**, which is extrapolated from the 66 M measured: just over all of
Tidewell's pool. That has little margin. With the cores oversubscribed four times, half of the pool once took
7 s, while a quarter never took 2. Plan on a quarter to a half, and give the warden cores of its own.

## Wrong guesses

The benchmark and the formatter each counted on a step being quick, and these runs broke both.

- One run reported 48 M pages `lost`, although the seats had been emptied and the drain had heard Empty. The
  benchmark counts the missing pages, rests in proportion to how long that took, and gives up after 12 s
  without progress. So after one count that took over 6 s, it gave up without counting again. We cannot
  show that this is what happened in that run, but stopping the benchmark for 7 s during a count gave the
  same report, with 109 M. It now counts once more at the 12 s (d3cd132), and the same stop loses nothing.
- Formatting failed three times on the overloaded machine, because shuffling 4 M ids between two verbs outlasted
  the keep-alive. It now speaks eight times as often (b0cff91), and has not failed since.
