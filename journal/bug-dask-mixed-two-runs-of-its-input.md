# A killed Dask worker lost and repeated rows of an input that was mixed at random

**How it showed.** An independent tester of the connectors shuffled a data frame by a random column, gave it to `Exchange.shuffle`, and killed a worker when half of the map tasks were done.
About a quarter of the rows were lost and as many came twice, with no error.

**The cause.** The driver kept the finished map tasks. Dask computed the earlier shuffle again for the others, and that run placed the rows differently.

**The fix.** `reruns.py` looks at the task graph. If no two map tasks depend on one task, each can be repeated alone, as before.
Otherwise a plugin in the scheduler counts the workers that leave and take work along. If one does so during the map stage, the driver frees the stage's parcels and runs it again. The fourth such attempt raises a `RuntimeError`.
Persisted data counts as shared, because the graph does not show where it came from.
Dask's own shuffle, which takes over from a full or absent pool, is lazy and cannot be started again. If its input has shared work, its last tasks raise once the count has risen.

**The test.** `test_dask_reruns.py` kills a worker behind two kinds of shuffle and behind persisted data. All three cases lose rows without the fix. A fourth case expects the error from Dask's own shuffle.

**The cost.** Behind a shuffle, a reduction or persisted data, a worker's death now repeats the whole map stage, even if the input is deterministic. The spoilt attempt runs to its end first, so that Dask has nothing left to reuse.
Such a call also asks the scheduler twice for the count, and leaves the plugin there.
If it fell back, any lost worker makes its data frame raise until the call is made again.

A persisted input that Dask itself has mixed is [refused](bug-dask-persisted-input-of-two-runs.md).
