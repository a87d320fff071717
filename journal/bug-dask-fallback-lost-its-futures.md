# Dask's fallback lost an input that was made of futures

**Who found it.** [An independent tester](runs/test-of-the-persisted-dask-fixes.md) of the Dask fixes.

**How it showed.** The pool was absent, the input came from `dd.from_delayed(client.map(...))`, and the caller had dropped that input. Computing the shuffled data frame raised `FutureCancelledError`.

**The cause.** Since [the fallback uses the same graph as the pool](bug-dask-change-in-place.md), its graph has only the keys of such futures. Dask drops data that no future names.

**The fix.** `fallback.py` keeps its inputs alive for as long as the data frame that it returns.

**The test.** `test_a_fallback_keeps_the_futures_of_its_input`.

**The cost.** The input stays on the workers until the result is dropped, as with Dask's own shuffle.

## The first fix was too short-lived

**How it showed.** [Another independent tester](runs/test-of-the-five-dask-patches.md#what-stays-as-a-cost) kept only what `to_delayed`, `to_bag` or `to_dask_array` had made of the result, and the error came back. Those calls keep only the graph.

**The fix.** `reruns.py` puts the futures themselves into the graph, as Dask does for persisted data.
Having the tasks hold the input was tried first. A scheduler in the driver's process then kept the input in its log of messages.

**The test.** `test_the_delayed_partitions_of_a_fallback_keep_the_futures_of_its_input` fails without the fix. `to_bag` still raises behind any peer-to-peer shuffle in Dask 2026.11, with or without the adapter.
