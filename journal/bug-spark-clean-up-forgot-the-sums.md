# After an early clean-up, Spark mixed two runs of a shuffle

**Found by** an independent test of unusual situations. With `spark.sql.classic.shuffleDependency.fileCleanup.enabled`, a job shuffled by a random key, cached the rows and lost an executor. The next action repeated about 1,500 of 8,000 ids, and missed as many. Spark alone does so too.

**Cause.** A drop made the driver forget the shuffle's sums, so the next run passed for the first.

**Fix.** A drop begins a new record, and the old one stays while anything that was made from it is left. All go when the shuffle's dependency is garbage. Unless the sums prove both runs the same, a reader of the new run is checked:

- It is refused if it would fill a cache that has some blocks of the old run, or add to the result of a stage that has read the old run.
- If it writes a later shuffle that has outputs of the old run, that whole shuffle is given up.

**Rejected.** Simply keeping the record would refuse the second `collect` of any query with a random key, although nothing has failed. So would a refusal of the new run whenever a cache has old blocks, since a whole cache mixes nothing.

**Cost.** The driver keeps a sum for each map task of such a shuffle, and compares them at each claim. A job with no fault now fails where it would have mixed two runs in a partly filled cache.

**What is left.** An earlier job's broadcast, adaptive plan or finished shuffle is not compared with the new run, since that would fail jobs with no fault. The guide says so.

**Test.** `scripts/spark check cleanups`. The old jar gave 6,233 of 8,000 ids, in 7,965 rows. The refusal for a stage that is running during the clean-up has no test.
