# A return carries its index

**Status:** adopted, in [`return_set.rs`](../crates/protocol/src/client/cache/return_set.rs). It has the figures for [460](460-a-ledger-of-positions.md) too.

## The problem

A return had only a lease and a position, so the background thread read each page's index from its cell. With the set of ids gone, that miss was half of the thread's work on pages in `flat-out`, and 15% of all its time at the peak.
[330](330-a-handle-carries-its-position.md) had judged a second word unsafe, because a stalled worker could store to it much later.

| Option | Outcome |
|---|---|
| A CAS of 16 bytes | On paper. It needs `unsafe` or a dependency, loom cannot model it, and it doubles the set's memory. |
| One word, with a short tag for the lease | On paper. The tag wraps, or needs a second format for when it runs out. |
| Claim a cell, fill it, and let the drain skip claimed cells | On paper. The drain must then poll for a stalled worker. |
| **The CAS still names the page, and the index is a plain store beside it** | A drain that finds no index reads the page's cell, and leaves that place out of use until the store has landed. |

The set now takes 12 bytes for each page held, in place of 8. A return touches one more cache line, without waiting for it.

## Both changes, on 32 quiet cores

    scripts/workloads flat-out tidewell --via c --seconds 4
    scripts/reclaim-bench

Three runs in turn. The two commits differ only by these changes.

| | e0052fa7 | With positions and indices |
|---|---|---|
| `tidewell`: background's cores | 6.2, 5.7, 6.3 | 4.8, 5.3, 4.8 |
| `tidewell`: missed, % | 0.060, 0.061, 0.066 | 0.056, 0.066, 0.060 |
| `flat-out`: background's cores | 8.3, 8.1, 7.9 | 4.9, 4.9, 5.1 |
| `flat-out`: servers' cores | 1.6, 1.7, 1.6 | **1.9, 1.9, 2.1** |
| `flat-out`: M pages/s | 63, 64, 63 | 65, 64, 72 |
| The same with 30 clients in place of 16, and 93% through the ring | | 96, 80, 92 |
| 30 M pages are free again, s after the death | 5.09, 5.09, 5.10 | 5.08, 4.34, 4.38 |

The last row includes the lease of 4 s, and moves in steps of about 0.7 s. It shows only that a reclaim is no slower.

## Each change by itself

One client of `flat-out` on three busy cores, one run each. The nanoseconds a page are estimated from `perf record`, and include the first fill.

| Background thread | Positions | And indices |
|---|---|---|
| Its cores, for M pages/s | 0.46 for 5.3 | 0.32 for 4.9 |
| Reading cells | 23 | 0 |
| Vacating positions | 8 | 7 |
| Draining returns; placing; restating | 3; 3; 2 | 4; 3; 3 |
| C's words; resetting cells; the rest | 2; 1; 3 | 2; 2; 4 |

So a page costs about 25 ns, where we aimed at 15. We guessed that vacating waits for its rows one by one, and gave those loads a loop of their own. That gained 1 ns at most.
The prototype's 2.7 ns had neither cells nor a return set, and a far smaller array.

## Why `flat-out` does not reach 150 M pages/s

The background thread is idle for two thirds of the time. Each client's one worker is the limit, at about 180 ns a page, where 150 M would need 107.

| In the worker | ns a page |
|---|---|
| The benchmark: its list of pages; its check of ownership; its clock | 43; 39; 14 |
| C's return of a run: waiting for the words; two CASes on each; the return set's CAS; the rest | 9; 9; 5; 7 |
| C's grabs | 23 |

C's return is unchanged, and still far from Rust's. To refuse a second return at once, it must read state of that one page, which is a miss that Rust does not have.
We considered three cuts, and built none. A bit for each grab would shrink the table, but a fleet's tables would still not fit the shared cache.
Vacating a run's words directly, and restoring them on failure, saves a CAS, but tells another thread that a held page is gone. A plain store in place of the second CAS could land in a later lease.
