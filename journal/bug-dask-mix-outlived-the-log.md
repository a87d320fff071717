# A mixed persisted Dask input passed once the scheduler's log had forgotten the death

**Who found it.** [An independent tester](runs/test-of-the-persisted-dask-fixes.md) of the Dask fixes.

**How it showed.** A worker died with part of some persisted data that was placed at random, and 1,000 events of Dask's scheduler followed. A shuffle then gave only 3,233 of 4,000 ids, with no error. Two halves of one data frame had 371 ids in common.

**The cause.** [The check of persisted inputs](bug-dask-persisted-input-of-two-runs.md) learned of a loss from the scheduler's log, which has only the last 1,000 events.

**The fix.** `persisted.py` compares the departures in the log with the scheduler's count of them. One that the log has forgotten counts as a loss.

**The test.** `test_a_mix_is_refused_after_the_loss_has_left_the_log`, which had been expected to fail.

**What the fix broke.** [Another independent tester](runs/test-of-the-five-dask-patches.md) retired an idle worker. After 1,000 events, healthy inputs were refused. A plugin now remembers what each worker has taken along. It starts from the scheduler's logs, including each worker's own, which lasts an hour. The test is `test_a_worker_that_took_none_of_an_input_along_does_not_count`.

**The cost.** A worker that all those logs had forgotten before the plugin was added counts even if it was retired and took nothing along. From then on, a persisted input whose shared source has run again is computed once more, and is refused if it differs. The adapter uses one more private name of Dask.
