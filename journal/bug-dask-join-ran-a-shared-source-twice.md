# A Dask join saw two runs of a source that both sides share

**How it showed.** An independent tester of the Dask fixes gave rows random ids, sent them two ways, and joined them again by those ids. Dask found 8,000 rows and the adapter none. No fault was needed.

**The cause.** The driver had Dask plan each side alone. Dask then fused the shared step into the map tasks of both sides, so it ran twice. For the same reason the driver did not see that the sides share work.

**The fix.** `reruns.in_one_graph` has Dask plan both sides together. Each map task's result names its side, because the plan may have another number of partitions than the data frame.
The driver skips the aliases that Dask's `concat` adds. With them, `scripts/dask` saw a finished map task die with its worker, because its alias was waiting behind the next task.

**The test.** `test_both_sides_of_a_join_see_one_run_of_a_source_that_they_share` gets wrong rows without the fix.

**The cost.** Sides with a common source now count as [shared work](bug-dask-mixed-two-runs-of-its-input.md). A worker's death repeats their whole map stage, or raises after a fallback.
