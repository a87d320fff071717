# 640. A Dask barrier may run twice

**Status:** adopted, in [`scheduler.py`](../integrations/python/python/keelring/dask/scheduler.py).

## The problem

In one full check of five, a job failed with `P2PConsistencyError: No active shuffle` after its shuffle had restarted at the barrier. Dask's code allows this order of events:

1. The barrier asks the scheduler about its receipts, and the scheduler restarts the shuffle. The barrier raises `Reschedule`, but its thread is slow to end.
2. The second run finishes its inputs, and its barrier goes to the same worker. That worker still runs the cancelled task of that name, and takes it for the new one.
3. The old `Reschedule` arrives. It has no number of a run, so the scheduler releases the new barrier and sends it again. An old result or error has the same effect.
4. Dask's plug-in ends a run whenever its barrier is released, but the receipts stay in memory. The barrier gets them, and finds no run.

We forced that order by holding the first barrier, and got the very error. We could not make it happen by chance again, in 162 runs, so the trace of the original failure is an inference.

## The options

| Option | Verdict |
|---|---|
| The barrier raises an ordinary error in step 1 | The scheduler releases the task for a stale error too. |
| Restart the shuffle whenever its barrier is released | Right, but it repeats all inputs for nothing. |
| **A pooled run outlasts a barrier that will be sent again** | Chosen. Our barrier only turns receipts into a manifest, so it can repeat. |
| **A barrier that finds no run restarts the shuffle** | Also chosen. A shuffle that has fallen back to P2P needs it, and so does one whose only receipt is a late copy. |

The first rule has a second gain. When the barrier's worker died, all 12 inputs of the test ran again. Now none does.

All four cases of [`test_barrier.py`](../integrations/python/dask_tests/test_barrier.py) failed before the change.
