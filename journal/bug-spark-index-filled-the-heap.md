# A wide Spark task's index filled its heap

**Found by** an independent test of the plug-in. A window over 24 million rows fed 20,000 partitions in a heap of 600 MiB, and the JVM ran out of memory. Plain Spark spills.

**Cause.** The window left the row buffers 2 MiB, so a frame had a row or two. The index has an extent for each frame, and so grew with the rows.

**Fix.** The index has a bound: an eighth of the heap divided by the machine's cores, and at least 524,288 extents. Beyond it, the task takes its rows back and gives them to Spark's own writer, as it does when the pool is full. The driver's log and metrics name the reason, `scattered`.

Spilling the index lost on paper. The frames would stay tiny, and a reader fetches a page of 4 KiB for each. Only a sort makes fewer, and Spark's writer is one.

**Cost.** Such an output is a file, and so is a very large one. With 2 GiB of heap for each core the bound is 8 million extents, which is 512 GiB in frames of 64 KiB, or 8 GiB in frames of 1 KiB. An executor that has few of a large machine's cores gets a lower bound than it could afford.

**Test.** The case `spark_wide_shuffle_runs_out_of_heap`.
