# Dask's fallback lost an input that was made of futures

**Who found it.** [An independent tester](runs/test-of-the-persisted-dask-fixes.md) of the Dask fixes.

**How it showed.** The pool was absent, the input came from `dd.from_delayed(client.map(...))`, and the caller had dropped that input. Computing the shuffled data frame raised `FutureCancelledError`.

**The cause.** Since [the fallback uses the same graph as the pool](bug-dask-change-in-place.md), its graph has only the keys of such futures. Dask drops data that no future names.

**The fix.** [`fallback.py`](../integrations/python/python/keelring/dask/fallback.py) keeps its inputs alive for as long as the data frame that it returns.

**The test.** `test_a_fallback_keeps_the_futures_of_its_input`.

**The cost.** The input stays on the workers until the result is dropped, as with Dask's own shuffle.

## What is still open

The futures live only as long as the data frame that the call returns. `to_delayed`, `to_bag` and `to_dask_array` keep only its graph, which has just their keys. So [the error comes back](runs/test-of-the-five-dask-patches.md#what-stays-as-a-cost) if the caller drops both the input and that data frame. `test_the_delayed_partitions_of_a_fallback_keep_the_futures_of_its_input` shows it, and is expected to fail.
