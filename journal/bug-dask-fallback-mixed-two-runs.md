# After Dask's fallback, a killed worker lost and repeated rows with a random key

**How it showed.** An independent tester of the Dask fixes shuffled by a random column while the pool was absent, and killed a worker while a later step read the result. A quarter of the rows were lost and as many came twice, with no error. Dask's own `shuffle` does the same.

**The cause.** The [guard of the fallback](bug-dask-mixed-two-runs-of-its-input.md) looked only for shared work in the input. But Dask's shuffle is shared work itself. Finished output partitions kept rows of the first run, and lost ones were made from a second.

**The fix.** Each map task of the fallback gives the scheduler's plugin a digest of its rows. It raises a `RuntimeError` if an earlier run had another digest and a worker has left since. The plugin forgets a digest when Dask forgets the task.
To raise at every death would have been simpler, but then no job that fell back would survive one.

**The test.** `test_after_a_fallback_a_death_raises_only_if_the_rows_have_changed` gets no error for a random key without the fix. It also checks that a repeatable input survives the death, and that a random one can be computed twice.

**The cost.** Every fallback now adds the plugin, hashes all its rows, and asks the scheduler once for each map task. The result can be computed only on the exchange's cluster or by a local scheduler.
A death also raises if the second run differs only in a column that is no key, such as the time of day, because the adapter cannot tell whether the rows are the same ones.
