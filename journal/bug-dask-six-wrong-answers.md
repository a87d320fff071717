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

## What is still open

A fallback is as lazy as Dask's own shuffle, so each `compute` is a new run of its input. If the key is random, partitions that are computed one by one come from different runs. Of 4,000 ids, 2,727 were left, and 2,733 with Dask's own shuffle.
The fallback would have to persist its blocks on the workers, which has not been tried. `test_the_partitions_of_a_fallback_come_from_one_run` is expected to fail.
