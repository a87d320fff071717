# Copying the pool file made Dask call a sound shuffle lost

**Who found it.** An independent test of the operator's chores.

**How it showed.** The guide changes the key by copying a new file over the old one. A task that read an output while the file was empty reported a loss. The inputs ran again, and a job with an unseeded source failed.

**The cause.** The plug-in reads the file for every output, and connects anew if it has changed. It took a failure to do so for a loss.

**The fix.** The last client serves until the file gives a new one. A worker that has never connected [asks another to read for it](bug-dask-one-worker-restarted-every-shuffle.md). It costs nothing.

**The test.** `test_a_pool_file_that_is_being_copied_loses_no_shuffle`, which failed before with an empty, a half-written and a missing file.
