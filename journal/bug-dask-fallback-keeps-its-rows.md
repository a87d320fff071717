# Dask's fallback left the pool full of useless rows

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** A shuffle outgrew the pool while other map tasks were running. Most of the pool still had its rows 15 s after the fallback, and kept them until the exchange closed.

**The cause.** The driver freed the parcels that it had heard of. That made room for the tasks that were waiting, and they sealed parcels that nobody would hear of.
A call that failed with an error of the user's own freed nothing at all.

**The fix.** Each call has a group of its own, and ends that group if it fails for any reason. A task that seals afterwards is refused, or makes a new group that expires after one lease.
Waiting for the running tasks lost, because they may take any time.

**The test** is `test_a_failed_call_leaves_no_rows_even_if_its_tasks_seal_later`.

**The cost.** An exchange holds one group for each call, and `nbytes` lists each of them. A call that fails while a server is silent takes a few seconds longer.
