# Dask's kept inputs get private names

**Status:** adopted, in `kept.py` and `renames.py` of `integrations/python/python/keelring/dask/`.

## The problem

A restart needs a shuffle's scattered inputs, so the plug-in keeps them longer than Dask would. It kept them under the program's own keys. Each later scatter of such a key then had to push the old value out, on the scheduler and on every worker, with no order between those messages. [Two](bug-dask-kept-an-earlier-batch.md) [entries](bug-dask-worker-ignored-a-new-scatter.md) tell of the patches, and a tester then found [three more races](bug-dask-kept-inputs-met-later-scatters.md).

## The options

Only the last was built. We rejected the others by reasoning.

| Option | Verdict |
|---|---|
| One more rule for each race | Each earlier rule had left a narrower race. |
| Keep nothing | A server's loss would cancel jobs that plain Dask finishes. |
| Copy each input by a private task when the shuffle is submitted | Dask would count each value twice, and the copy would wait for a thread. It also must guess early which results will matter, and that guess was [a bug too](bug-dask-dropped-the-input-of-a-pending-step.md). |
| Keep values and recipes outside Dask, and rebuild the graph for a restart | We would have to spill them, and move them off a retiring worker, ourselves. |
| **Rename the value when Dask would free it** | Chosen. |

## The design

The plug-in sees each transition before Dask makes it. If Dask is about to drop a result that nothing could compute again, and an open shuffle comes from it, the task gets a random key instead. Its holders get an order to store the value under that key, just ahead of Dask's usual order to free the old one. So the old name is free at the same moment as in plain Dask, and the private value may go at leisure. Finished tasks after it are renamed too, and a thin wrapper gives a task its inputs under the names that its recipe expects.

The plug-in no longer touches a scatter at all. `scatters.py` is gone, with the list of arriving keys, the question to the scheduler, the wait in a broadcast, and the search for spent inputs at each shuffle's end. An earlier job now survives a restart after a new scatter of its names, equal or not.

The first draft missed two things, which we found by reading. Another we foresaw from a hang in an earlier entry. Each has a test in `test_scatter.py` that fails if its rule is taken out.

- A persisted output of a lingering shuffle seems computable although that shuffle's inputs are gone. It must be kept too. (`test_a_persisted_shuffle_of_scattered_inputs_stays_for_the_next_ones_restart`)
- A renamed task also keeps its *other* inputs known to Dask. If a new graph has another recipe for one of those, the old task is renamed first. (`test_two_batches_with_the_same_names_both_survive_a_loss`)
- A worker that remembers a transfer would wait for its inputs under their old names for ever. (`test_a_restart_among_the_outputs_takes_the_kept_inputs`)

## The cost

Renaming a spilled value read it from disk once, which [proved to be a bug](bug-dask-rename-read-spilled-inputs.md). Kept values go up to 500 ms after their shuffle, and no longer at once. Each transition takes one more Python call.

These are the scheduler's processor seconds for many open shuffles of four scattered inputs each, from single runs on a busy machine.

| Shuffles | Before | Now |
|---|---|---|
| 40 | 2.8 | 2.7 |
| 160 | 13.4 | 10.7 |
| 600 | had not ended after 260 s by the clock | 52.4 |

A loop of 106 overlapping batches under fixed names, with joins, persists and 46 losses of a server, gave each batch its own rows and left nothing on the workers.

## What remains

We know these from reading, and have no test for them.

- A barrier and its transfers cannot be renamed, since the shuffle's id is inside their recipes. If a new graph repeats a finished shuffle of kept inputs, the old one is forgotten. An earlier job that has a later shuffle open is then cancelled if it must restart.
- A restart that begins while an input still has its own name makes Dask need that name for longer. A scatter of it meanwhile meets a key in use, as it would after a worker's death in plain Dask.
- A scatter under the name of one of those *other* inputs, which was a task, would give a restart the new value.
