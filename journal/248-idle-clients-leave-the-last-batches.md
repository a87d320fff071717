# Idle clients leave the last batches alone

**Status:** stands, but it has not been run at full shape.

## The problem

The independent check failed with `late_return` in all six full runs of 160b6cd ([decision 247](247-the-outsider-must-not-wait-for-a-core.md)).
The fleet had fought for an empty pool and then gone idle. Pages that were returned two seconds later reached the only asker after 1.1 to 4.7 s.

## The cause

We had every planner of 65 clients log its state and its takes, and provoked the failure with `tenth --acts lull` on two cores.

1. **An idle client still wanted a window.** It remembers its largest grab for 2 s, and its rate of demand decays for longer. So each idle client
   had a window of 192 pages as soon as the rings showed one spare batch, and took a whole batch for it. Nothing divided that spare batch among the clients.
   The rings count batches, so a fleet in which each client returns a single page seems to have many to spare.
2. **It kept those pages for 0.45 to 0.9 s.** It saw the dry ring only at its next tick, and its pages aged by one step for each review, however long it had slept.
3. **The next idle client then took them.** In the failing run, a batch of 244 pages went to an idle client 0.5 s after it had been returned. Another idle client took it
   1.3 s later, 1.9 s after its own last grab. The asker got it 0.5 s after that. We followed that batch by its size and server.
4. **An idle client topped its window up from counters that were a tick old.** We found this when a run failed after the first two changes below.
   A server had come back, and the asker had drained its ring. Two idle clients still saw 650 batches there, took one each, and kept them for 0.45 s.

Our first suspect was the retry that a client expects of a slow caller. In the logs of those idle spells no client expected one.

## The change

- A client whose workers have asked for nothing for 225 ms has no window, unless the rings have a spare batch for every client. The equal share already had that condition.
- Pages that were in the reserve before a sleep of 225 ms count as unused at once. The tick that shows a dry ring now gives them back.
- An idle client no longer tops its window up at its tick. It still refills a window that is low.

The price is that a client which grabs less often than every 225 ms has cold grabs in the last quarter of a per cent of Tidewell's pool.
Four tests of the planner guard these rules, and `scripts/rules.toml` lists their parts. No script of the simulator shows the failure yet.

We rejected two other remedies on paper. Giving pages back without any aging makes a lone client take and give without a pause at the edge of a dry ring.
A shorter memory of large grabs would leave the decaying rate, which has the same effect.

## The runs

These shared a busy machine. The first two builds had the logging, and the last two also had other changes to sweeps and the wait list.
Each entry is one run's count of `late_return`. The runs are few, so the logs are better evidence than these counts.

| Run of `tenth` | Before | Two changes | All three |
|---|---|---|---|
| `lull`, on two cores | 0, **7**, **11**, **18**, 0 | 0, 0, 0 | 0 |
| `famine`, on three cores before and on two after | 0 | **2**, and **`late_reclaim` 17** | 0 |
| `scarcity,famine`, on three cores | 0 | 0 | 0 |

In `lull`, half a second after the hoarding had ended, 23 to 45 clients still had reserved pages before, and 5 to 7 with two changes.

In two of the old runs the machine stalled for 10 s at once, and one of those had `evicted` 8 and `starved` 8. We did not examine that. An old run on one core did not end in 100 s.

## What is open

- A client that does expect a slow caller's retry keeps that retry's pages for up to 2 s, although others wait. That is the price of serving such a caller.
- Stopped waiters hold back a batch each until they are skipped. The asker's own takes restart that wait, and on full cores nearly every client announces itself as distant,
  which lengthens the wait from 0.11 to 0.56 s. In one old run five paused waiters held five batches back for 1.4 s.
- One late page of the failed `famine` run is unexplained. It was returned 0.14 s after seven clients were paused, no running client had it in a reserve or an outbox,
  and it came back among the reclaimed pages. That run's proxies stood still for 12.8 s in all.
- While the rings have a batch for everybody, idle clients fill their windows. They give those pages back at the tick after the rings run dry, up to 0.45 s later.
- The background threads' cost in a dry pool is unchanged.
