# With no fault, a Dask job got the previous batch's rows

**Who found it.** An independent test of the connectors.

**How it showed.** A program scattered each batch under fixed names, shuffled it, and released the futures. It scattered the next batch while the first shuffle was still open. All 4,000 scattered rows of the second job were the first batch's. Plain Dask was right.

**The cause.** The plug-in keeps scattered inputs for a restart, and a worker ignores a scatter of a key that it has. [An earlier fix](bug-dask-kept-an-earlier-batch.md) removed the old value only from the *other* workers, and its test always scattered to another worker.

We looked for other ways in which a kept input could pass for a new one, and found three.

- A new graph that defined a task under the name of a kept result, or of a released task after one, was built on the old one. That also gave the first batch's rows.
- If the shuffle ended while a scatter was on its way, the plug-in freed the key on the worker that had just been sent the new value.
- A broadcast could reach a worker before the order to drop its old value. That value passed for a copy and was then dropped, so the scheduler counted on a copy that did not exist. A loop of broadcasts once hung and once had a job cancelled. We think that this was why, but showed the race only by staging it.

**The fix.** `kept.py` now has all the rules for kept inputs.

- A worker that is sent a key that it has asks the scheduler whether only the plug-in keeps it. If so, it takes the new value, and the key stays until the scatter has reached the scheduler.
- Before Dask builds a graph, the plug-in drops each kept input on which that graph would be built.
- A worker that is told to fetch a key that it has first waits for that order, for 2 s at most.

**Other options.** A worker could always replace a value. That needs no question, but changes what plain Dask does with a key that is still in use. We did it at first for a scatter from inside a task, where Dask does not await the call. Private keys for kept inputs would need the tasks after them to be rewritten.

**The cost.** One round trip to the scheduler for each worker that already has some key of a scatter. Each new graph takes one more pass over its keys, which took 3 ms of processor time for 100,000 new keys. A restart fails the earlier job once its input has given way to other rows.

**The tests.** Four in `test_scatter.py`, which all failed before: `test_a_broadcast_never_takes_a_kept_value_for_its_copy`, `test_a_scatter_replaces_a_kept_value_on_its_own_worker`, `test_a_scatter_that_meets_the_end_of_a_shuffle_keeps_its_value` and `test_a_new_graph_is_not_built_on_a_kept_input`. The first form of the last one hung, and we suspected the fix. But plain Dask hangs there too, if a worker remembers a task that then gets other inputs. So the test uses a fresh worker.

**Two more faults,** which an independent test of the fix found.

- A task's scatter replaced a value for which the program held a future. The worker now sets such a value aside, and the scheduler tells it whether the old one yields. That costs one round trip for a direct scatter of a key that the scheduler knows. The test is `test_a_tasks_scatter_leaves_a_value_in_use_as_dask_does`.
- A new value took over the old task, with all that depended on it. So a lost result of the first batch was computed again from the second, and a new graph could get the old graph's recipes. Both gave wrong rows with no error. Dask now forgets the old task first, as it would have done without the plug-in. The test is `test_no_earlier_task_takes_a_new_scatter_for_its_input`. If the earlier job must then restart, Dask cancels it, even if the new value is equal to the old. `test_a_scatter_replaces_a_value_that_only_a_shuffle_keeps` expected `LostError` there, and now expects that.

Both new tests failed before.
