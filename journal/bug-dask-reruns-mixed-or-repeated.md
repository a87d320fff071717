# Dask mixed two runs of a source, or repeated writes to avoid that

**Found by** a review of the stated limits, and four independent tests that each broke [the rule about jobs](bug-dask-repeated-finished-writes.md).

**How it showed.** After a worker's death, a persisted shuffle of an unseeded source had partitions of two runs. The death of a worker with overflow repeated other workers' finished writes. An idle worker's departure repeated the writes before a shuffle, if another job was reading the same source. A lost server mixed a shuffled half of a table with a half that was not shuffled. It also failed jobs whose source only gave its rows in another order.

**Cause.** Dask's graph has tasks, and not their runs. The plug-in guessed from the graph's shape whether a pending task was a fault's rerun or another job's read, and which results came of its earlier run. Every guess had a counterexample.

**Fix.** `history.py` records which run of each task took which runs' results. A new graph or a retry closes the runs that it repeats, so any other finished task that waits again is a fault's. `reruns.py` starts only from those runs, and "job" no longer occurs.

Each transfer task reports a sum over its rows, from its first run on. The barrier compares it with every earlier run's. If they are equal, nothing else is touched. If not, all that came of the old rows is dropped, provided that only unread shuffles have it. Otherwise the barrier fails with `LostError`, also when it is retried. A worker with overflow is lost like a server: the restart waits for running outputs, and keeps finished ones.

**What lost.** Demanding equal digests of every rerun is simpler, but fails a random source that nobody has read. Restarting every shuffle of the same source at once touches another job even if the source repeats itself. Our first version knew a fault by its stimulus id. It took a result that Dask dropped for any other reason for a new job's, and refused a healthy shuffle.

**Cost.** A hash of each value, and one small record for each task on the scheduler. A job fails where it might have been right, if its unrepeatable step shares a repeated ancestor with a finished result. A source whose index numbers its rows in a changing order counts as changed.

**Not covered.** A lost shuffle's inputs run again, with their effects. A worker's death can repeat a source for an input that has no digest yet, after its other consumers have finished. Plain Dask mixes those runs too, as it does in persisted frames that no shuffle made, or whose shuffle a later query has run again.

**Tests.** The second half of `dask_tests/test_reruns.py`, and `test_digests.py`. A test that looked inside the old rule was replaced by one that counts the writes.

**Why the inputs may run again.** Plain Dask runs every input of a shuffle again when it loses one worker, including those that ran on the others. A lost server repeats exactly the same tasks, so the plug-in asks nothing new of a job, and one copy stays the default.
`test_a_loss_during_a_shuffle_runs_every_input_again` in `test_plain_dask.py` shows both.
