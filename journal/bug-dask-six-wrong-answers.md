# Six wrong answers from the Dask adapter

**Who found it.** An independent tester of the clients, who also wrote most of the fixes. Earlier fixes had caused the first two.

| How it showed | The cause | The fix |
|---|---|---|
| `a.assign(cost=b.cost)` on two results of an exchange paired the wrong rows. | [Since an earlier fix](bug-dask-threads-turned-objects-into-text.md), all results with the same number of partitions had one source. Dask then does not align them by their index. | Each result has a source of its own. |
| A join of a persisted data frame with its own lazy source computed the persisted side again, with other random values. | A persisted partition has the key of the task that made it. In [the graph of both sides](bug-dask-join-ran-a-shared-source-twice.md), that task took the future's place, and then got a new key. | The futures of the sources win, as on Dask's scheduler. Delayed partitions count as persisted if the client has a future for each. |
| A fallback with `shuffle_method="disk"` repeated rows after a worker's death. | A task that runs again appends its rows to the shared files again. | The fallback uses "tasks" in place of "disk". |
| A join lost the rows whose key was a NaN in Arrow's floats. | Such a NaN does not count as missing, and so went to another partition than the missing keys that pandas matches it with. | Every NaN goes where the missing keys go. |
| With pandas before 3.1, a join on strings with a zero byte lost most rows. | pandas took strings to end there when it looked for the distinct ones, which it hashes. | Each string is hashed. |
| A worker's death lost and repeated a fifth of the rows of a shuffled input that ended in one partition. | Work counted as [shared](bug-dask-mixed-two-runs-of-its-input.md) only if two map tasks needed it. But one map task can also get parts of two runs. | Any task whose result is taken twice is shared work. |

**The tests,** in the same order: `test_two_results_are_combined_by_their_index`; `test_a_persisted_side_keeps_its_rows_beside_its_own_source` and `test_persisted_delayed_partitions_keep_their_rows_beside_the_lazy_ones`; `test_a_fallback_never_appends_its_blocks_to_shared_files`; `test_a_nan_of_arrow_meets_a_missing_key`; `test_a_string_with_a_zero_byte_is_placed_by_itself`; and `test_a_single_map_task_behind_a_shuffle_shares_work`.

**The cost.** A key with few distinct strings takes longer to hash, which was not measured. More inputs count as shared work, so a death repeats their whole map stage.

## What the second fix broke

**How it showed.** [Another independent tester](runs/test-of-the-last-edge-fixes.md) joined a lazy input that was mixed at random with a future for one of its partitions. Of 2,000 ids, about 1,620 were left. A shuffle of one `from_delayed` for each partition did the same, although it was given no future.

**The cause.** A future took its task's place on both sides, so the lazy side had one partition of the old run and the others of a new one. And each source counted as persisted by itself.

**The fix.** A side keeps its own tasks if it still needs anything behind the other side's futures. Delayed partitions count as persisted only if no lazy ones of that side share a task with them.

**The tests.** `test_a_side_takes_no_single_partition_from_the_other_sides_run` and `test_a_future_that_the_input_was_not_given_is_not_mixed_with_a_new_run` fail without the fix.

**The cost.** Such a side is planned once more. If its source is random, it has other values than the futures have.

**What that fix missed.** [A third tester](runs/attack-on-three-late-fixes.md) put the lazy siblings on the other side, and again lost a fifth of the rows to a future that no side was given.
Delayed partitions now count as persisted only if neither side still needs a task behind them. The test is `test_a_future_that_no_side_was_given_is_not_mixed_with_a_new_run`.
The cost is that persisted partitions are computed again if they have a lazy twin and share a task with the other side's lazy ones, as before the second fix.

## What is still open

While `from_delayed([whole[0]])` exists, Dask gives that very plan for `from_delayed([held[0]])` too, where `held` is `whole` persisted. The adapter then cannot tell the two apart, and computes `whole` again if the map tasks share work.
Taking any future that the client has would bring back [the results of other jobs](bug-dask-took-another-jobs-results.md), and was not tried. `test_pieces_of_a_persisted_delayed_keep_their_rows_beside_the_lazy_ones` is expected to fail.

If one input is given both a future and the lazy siblings of that future's task, it gets parts of two runs, as it does in Dask's own shuffle. Of 2,000 ids, about 1,640 were left. Before the second fix the lazy task could take the future's place, and all ids stayed.
One graph has only one node for that key, so either choice is wrong for some input. A fix would have to give the future a key of its own before Dask plans the input, which has not been tried. `test_one_side_with_a_future_and_its_lazy_siblings_comes_from_one_run` is expected to fail.

An input that concatenates computed `from_delayed` parts with the lazy rest of their data frame loses rows too, and did before these fixes. No test shows that.
Cancelling such futures after a fallback makes its result raise a `FutureCancelledError`.

If the client has computed each delayed partition by itself and holds those futures, they pass for a persisted input whose source has run again. With a random source the call then raises a `RuntimeError`.

A fallback is as lazy as Dask's own shuffle, so each `compute` is a new run of its input. If the key is random, partitions that are computed one by one come from different runs. Of 4,000 ids, 2,727 were left, and 2,733 with Dask's own shuffle.
The fallback would have to persist its blocks on the workers, which has not been tried. `test_the_partitions_of_a_fallback_come_from_one_run` is expected to fail.

## The outcome

[A plug-in under Dask's own shuffle](320-a-plug-in-under-dasks-shuffle.md) has replaced the adapter and its tests. The persisted `Delayed` is no longer computed again.
The other two cases are what Dask does by itself, as `dask_tests/test_plain_dask.py` shows.
