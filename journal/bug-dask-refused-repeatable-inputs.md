# A worker's death failed Dask jobs whose persisted input was repeatable

**Who found it.** [An independent tester](runs/test-of-the-persisted-dask-fixes.md) of the Dask fixes.

**How it showed.** One of three workers was killed. `shuffle` then raised a `RuntimeError` for a persisted `set_index`, `groupby` or repartitioned file, whose rows were right.

**The cause.** [The fix for mixed persisted inputs](bug-dask-persisted-input-of-two-runs.md) refused any input whose shared source had run twice.

**The fix.** `check_persisted`, in `reruns.py`, computes such an input once more under new keys. It accepts the input if each partition has the same digest in both runs.

**The test.** `test_a_repeatable_persisted_frame_is_taken_after_a_loss`, behind both kinds of shuffle.

**What the fix left.** [Another independent tester](runs/test-of-the-five-dask-patches.md) found that the check also repeated the other side of a join, which could not be mixed. That raised if the side had a timestamp, or if its file was gone. Now only partitions that come from a task of two runs are repeated. The test is `test_a_loss_does_not_count_against_the_other_side_of_a_join`.
That tester also found equal partitions with dictionaries in their cells refused, because their pickles differed. Such cells are now digested one by one, by value. The test is `test_dictionaries_in_a_persisted_frame_are_compared_by_value`.

**The cost.** After such a loss, every call computes the input once more, until it is persisted anew. Its sources must still exist, and any side effect of its tasks happens again. An input that differs harmlessly from run to run, as by a timestamp, is still refused.
