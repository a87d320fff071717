# Idle clients kept a part of each flood of pages

**How it showed.** `scripts/outsider tidewell --seed 4 --acts storm,lull` had 230 to 396 late returns in each of three runs. In the last of those, server 0 came back at 67.4 s with the returns of 4.3 s.
The only asker had emptied the rings by 69.0 s, was refused for 0.3 s, and then got 470,000 more pages.

**The cause.** We replayed that run's last faults in the model, with 160 clients, and printed where the free pages were. There were two causes.

1. The end of an outage, or a reclaim, puts a flood of pages into the rings. The rings then have a batch for everybody, so every idle client filled its window.
   The asker drained the rest within a fraction of a second. The idle clients saw the dry rings only at their next ticks, up to 0.45 s later, and some then took the pages that others had given back.
   In the replay, idle clients had about a fifth of each flood while the asker got nothing.
2. Waiters that had stopped were each left a batch. The wait before a skip began only when nothing else was left, and began again whenever the asker itself left the list. That cost 0.2 s at the end of each flood.

We had suspected the ledger space. The replay, whose segments were scaled with its pages, always had most of that space free.

**The fix.** A client notes when it last saw waiters at rings that had no batch for everybody. While it is idle, it then has no window, until its workers ask for a page at least 2 s after that shortage.
A waiter's turn now runs from the moment at which the ring has a batch, and the client's own departure does not restart it.

**The test.** `flood_past_idle_clients` and `flood_behind_stopped_waiters`, in [`shortages.rs`](../testing/sim/src/suites/shortages.rs).

**The cost.** A client that was idle during a shortage has an empty reserve afterwards, so its next grab waits for a refill, or is refused if its deadline is shorter.
A client that has seen no shortage still fills its window, and gives it back up to 0.45 s after the rings run dry.
