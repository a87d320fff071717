# A mixed persisted Dask input passed once the scheduler's log had forgotten the death

**Who found it.** [An independent tester](runs/test-of-the-persisted-dask-fixes.md) of the Dask fixes.

**How it showed.** A worker died with part of some persisted data that was placed at random, and 1,000 events of Dask's scheduler followed. A shuffle then gave only 3,233 of 4,000 ids, with no error. Two halves of one data frame had 371 ids in common.

**The cause.** [The check of persisted inputs](bug-dask-persisted-input-of-two-runs.md) learned of a loss from the scheduler's log, which has only the last 1,000 events.

**The fix.** [`persisted.py`](../integrations/python/python/keelring/dask/persisted.py) compares the departures in the log with the scheduler's count of them. One that the log has forgotten counts as a loss.

**The test.** `test_a_mix_is_refused_after_the_loss_has_left_the_log`, which had been expected to fail.

**The cost.** A forgotten worker counts even if it was retired and took nothing along. From then on, a persisted input whose shared source has run again is computed once more, and is refused if it differs. The adapter uses one more private name of Dask.
