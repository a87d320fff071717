# Later steps gave wrong rows after a Dask join of a column with an index

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** Orders were joined with customers that were indexed by the key, with no fault at all. `set_index("customer").loc[7]` then
gave a sum of 7 where pandas gives 4,510.

**The cause.** The adapter declared the schema that pandas gives for two empty frames. If the side with the key column is empty, pandas takes the index
of the other side. So Dask believed that the result was indexed by the key already, and skipped the `set_index`. The same rule struck at run time:
a partition that had no rows of that side got the other side's index. A key's dtype, unit and time zone depended on the partition's rows too.

**The fix.** `joining.py` derives the schema from sample rows, and holds every partition to it, with and without a pool.
Where pandas would choose the index by the rows, the index goes through the join as columns. Keys are widened to their declared dtype.

**The test.** `test_dask_joins.py` compares 19 kinds of keys and indexes, and ten pairs of key dtypes, with pandas in all four ways of joining. It checks the rows, the index, the dtypes, each partition's schema and later steps.
65 of its cases fail without this fix and [the one for categories](bug-dask-unknown-categories.md). About 1,300 further joins of random rows, which are not kept, gave the rows and labels of pandas.

**What still differs from pandas.**
- An unmatched row of a join of columns with several levels has a missing label. pandas gives it the label of the last row of the other side.
- Where pandas chooses a key's dtype or an index's name by the rows, the adapter chooses by the schemas. So times in seconds and in nanoseconds always give nanoseconds.
  One older test had the only rows for which pandas gives seconds, and now reverses one side.
- Integers become floats only in partitions with a missing value, as in Dask's own join. Converting every partition lost, because it would round large ids in a left join in which all rows match.

**The cost.** A join whose keys have different dtypes copies its key columns once more.
