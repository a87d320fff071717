# A test of four repairs to the Dask adapter

An independent tester tried to break commit 823c5242, which has the fixes for [an earlier test](test-of-the-five-dask-patches.md). The controls were commits 1e4b6562 and ea04bdd8. All ran on the native module and the memory nodes of ea04bdd8, with the scheduler and each worker in a process of its own.

## What was tried

- 109 random joins of two data frames with one source were compared with pandas. Four raised, all with `map_overlap`, and did so on ea04bdd8 too. The others were right.
- Workers were killed 14 times during or after a `persist`. Of the 56 joins that followed, 43 were right, and 13 of random inputs raised as documented.
- Six kinds of join changed a shared input in place.
- The changed `test_a_mix_is_refused_after_the_loss_has_left_the_log` is stricter than before. Two of its cases fail if the plugin ignores forgotten workers, and the other two if it notes no loss.

## What it found

1. Two data frames were persisted together from one random peer-to-peer shuffle, and a worker was killed or retired before it ended. Dask started the shuffle again, but logged no lost result. A shuffle of both frames then had about 3,000 of their 4,000 ids. The controls did the same after a kill.
2. The tasks of one side of a join shared one copy of a data frame, so their changes in place added up. Commit 1e4b6562 was right. Dask's own join and ea04bdd8 were wrong too.
3. After a kill, one of two halves of a random source was dropped and persisted anew, as the error advised. A shuffle of both then had about 3,000 of 4,000 ids, because the plugin had forgotten the loss. Commit 1e4b6562 raised.

## What stays as in Dask

The tasks of one side share one copy of a tuple, list or dictionary, so each sees the others' changes to it.
