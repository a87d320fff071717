# The latest Dask fixes broke three kinds of join

**How it showed.** [An independent tester](runs/later-test-of-the-dask-fixes.md) of those fixes found three joins that had worked before, and needed no fault.

| The join | The cause | The fix |
|---|---|---|
| A sorted frame with a `repartition` of itself hung for ever. | Inside `concat`, Dask computed the frame's divisions under a lock that a scheduler in the same process needs. | Each side is optimised first, so that Dask knows its divisions. |
| `None` in a key column of objects became `NaN`. | Missing keys were converted in every join. | They are converted only in a join of two indexes. |
| Unknown categories of pyarrow integers raised a `TypeError` if a key was missing. | Only the partition with that key became `Int64`. | Integers that are nullable already keep their dtype. |

**The tests.** `test_a_sorted_frame_can_be_joined_with_a_repartition_of_itself`, `test_a_join_of_columns_keeps_none_in_a_key_of_objects` and `test_an_outer_join_of_categories_of_arrow_integers_takes_a_missing_key` failed before the fixes.
The tester wrote the fixes. An independent tester of the clients then found that Dask fails to optimise some sides alone, so an error of that step is now ignored. `test_sides_that_dask_can_plan_only_together_are_joined` fails without that.

**The cost.** Each side's plan is optimised once more, which was not measured.

## A side that was optimised already

**How it showed.** The tester of the clients also found that a join of `frame.optimize()` with `frame` raised "Cannot fuse tasks".

**The cause.** `optimize` fuses steps into one. When Dask plans such a step again, it rewrites the step's inputs, but not the steps inside that name them.

**The fix.** `reruns.py` takes fused steps apart before it plans the sides together. Their common source then [runs once](bug-dask-join-ran-a-shared-source-twice.md), too.

**The tests.** `test_an_optimised_frame_can_be_joined_with_its_source` and `test_an_optimised_frame_and_its_source_see_one_run` fail without the fix.

**The cost.** The adapter uses one more private class of Dask's.
