# Running programs took another pool's key

**How it showed.** An independent tester of the operator's tools replaced a running client's pool file with that of a new pool of the same name. The client dropped its key for the other pool's, was locked out at the next restart of a node, and lost its pages. A node did the same, and ended all its sessions.

**The cause.** Reading the keys again compared only the pools' names.

**The fix.** It also compares their ids, if both files have one.

**The test.** `the_keys_of_another_pool_of_the_same_name_are_not_reloaded` in [`file.rs`](../crates/keelring/src/pool/file.rs).

**The cost.** A node must be restarted to serve a pool that `keelring init` has made anew.
