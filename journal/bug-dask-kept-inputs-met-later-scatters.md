# Dask's kept inputs met later scatters of the same names, in three more ways

**Who found them.** An independent test of the connectors.

**How they showed.** In each, a program scattered its batches under fixed names and released the futures.

| Case | Symptom | Cause |
|---|---|---|
| `dask_scatter_meets_the_release_of_kept_inputs` | With no fault, a job was cancelled, and the next got old rows. It struck about 1 job in 50 whose scatter came within 10 ms of a shuffle's end. | The plug-in freed the old values at that end, and the scatter overtook the order or its reply. |
| `dask_restart_takes_rows_of_an_arriving_scatter` | After a server's loss, 3,000 of a job's 12,000 rows were the next batch's. | A worker without the old value stored the new one unseen, and gave it to the restart. |
| `dask_memory_manager_drops_a_new_scatter` | With no fault, a job was cancelled or hung. | Until a scatter ended, the scheduler took old and new values for copies of one, and dropped the new ones as spare. |

**The fix.** All three need an old value that lives on under the program's name. It now [gets a private name](1401-kept-inputs-get-private-names.md) at the moment when Dask would free it. That entry has the cost.

**The tests.** The three cases failed before and hold now. The first was a race, so its guard delays the worker's orders to free a value. `test_a_slow_scatter_and_an_earlier_shuffle_keep_their_own_values` and `test_two_batches_with_the_same_names_both_survive_a_loss` check the same in one process.

**A wrong guess.** The second case at first lost a worker in some runs, and we suspected the fix. Those were the runs from another folder, where the workers that it adds could not import its tasks.
