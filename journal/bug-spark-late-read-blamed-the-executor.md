# A read after a task's end passed for a damaged block

**Found by** the check `lost_caches` on Spark 3.5.10, once. A Python task failed on purpose, and Spark then reported a corrupted block on a healthy executor.

**Cause, by reading.** PySpark 3.5 reads a task's input on another thread, which may go on after the task has ended. The plug-in gave that thread an `IOException`. Spark takes one for a failed fetch, and gives up the executor that it believes to have the block.

**Fix.** The thread gets an `IllegalStateException`, which Spark does not take for damage. That costs nothing.

**Test.** No test forces this race. The check fails if it happens, and has passed since.
