# A new Dask query gave stale rows

**Found by** an independent test of the connectors. A program kept a future for a count, updated its database, and built the query anew. It got the old rows, where plain Dask gave the new ones.

**Cause.** A finished shuffle lingers, so that lost outputs can be read again. A new graph with the same keys found its barrier in memory, and did not read the source.

**Fix.** A new graph that needs a barrier which only lingers ends that run first. A graph that needs only persisted results leaves it alone.

**Cost.** Such a query shuffles again, as in plain Dask.

**Test.** `test_a_new_graph_sees_a_changed_source` in `dask_tests/test_reruns.py`.

**The first fix was not enough.** An independent test of it found stale rows behind two shuffles in a row. The search stopped at the last barrier, which had a result. It now repeats until it uncovers no further shuffle.

A second test found the same after `Future.retry()`, which submits no graph. A retry now ends those shuffles too, as `test_a_retry_sees_a_changed_source` checks.
