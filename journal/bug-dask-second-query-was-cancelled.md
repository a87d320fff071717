# With no fault, a second Dask query on scattered data was cancelled

**Who found it.** An independent test of the connectors.

**How it showed.** A function scattered an array's tiles, named them, rechunked them and persisted a result. Its second call ended with `FuturesCancelledError` if the first result was still kept. Plain Dask answered both.

**The cause.** Once the scattered inputs had gone, Dask forgot the transfer tasks. It would have forgotten the barrier too, but that lingered. The second graph was built on the old barrier. The plug-in let the barrier go only afterwards, and Dask then forgot it together with the new query.

**The fix.** Such a barrier goes before Dask builds the new graph, by the same rule as [a kept input](bug-dask-worker-ignored-a-new-scatter.md). We did not stop it from lingering altogether, since it is then the only way to get a lost output back.

**The cost.** None beyond that rule's pass over each new graph.

**The test.** `test_a_query_may_repeat_a_finished_shuffle_whose_inputs_are_gone`, which failed before.
