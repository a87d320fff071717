# Renaming Dask's spilled inputs killed or stalled their worker

**Who found it.** An independent test of [the change that gave kept inputs private names](1401-kept-inputs-get-private-names.md). That change caused it.

**How it showed.** No fault was needed. A program released scattered inputs that a worker had spilled, while their shuffle was open.

- With 36 inputs of 20 MiB and a limit of 700 MiB, the nanny killed the worker, and the job was cancelled.
- A scatter under the same names, one second after the release, lost its values. The scheduler dropped the worker, and both jobs hung.

**The cause.** A worker renamed a value by reading it and storing it again, on its event loop. So Dask's memory monitor could not spill meanwhile, and the old names stayed taken for seconds. We knew of the read, and wrongly took it for a mere cost.

**The fix.** The worker gives a spilled value's file to the new key in Dask's tables, and reads nothing. It frees the old key of a value in memory before it stores the new one, since a value that counted twice made Dask spill others. One order now does the rename and the release.

**The cost.** The plug-in depends on the private tables of Dask's `SpillBuffer`. A worker with another kind of store, such as Dask-CUDA's, still reads the value. We did not time the change. Renaming 12 spilled inputs took 12 reads and 12 writes of the disk, and now takes none.

**The tests.** `test_a_rename_neither_reads_nor_writes_the_disk` also restarts the shuffle from the renamed files, and checks that they go in the end. The cases are `dask_release_of_spilled_inputs_kills_the_worker` and `dask_scatter_overtakes_the_rename_of_spilled_inputs`.

The tester also found that the earlier change had weakened three tests. Two looked for inputs under one name only, and now no input may remain under any name. The case `dask_restart_takes_rows_of_an_arriving_scatter` could hold without a restart, and now demands one.

**Still open.** The same tester wrote `dask_reused_task_name_cancels_a_restart`. If a new query reuses the name of a task after a finished shuffle, `_stale` forgets that shuffle, although renaming the task would do. An earlier job is then cancelled if it must restart. Before private names, the new task got the old one's result. We did not try a fix, since `_stale` is what keeps old rows from new queries.
