# With `--batch 4096`, a commit could exceed a work list

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** By reading the code, and then in a test. A work list that is too large ends its session.

**Cause.** A transaction was limited to 32 batches each way. With batches of 4,096 pages, the record and the bodies of a commit that takes and gives that many need over 2 MiB.

**Fix.** A transaction also moves at most 32,768 pages each way by ticket. That is 32 batches of the largest default size, so no default geometry is affected.

**Test.** `the_largest_commit_of_the_largest_batches_fits_a_work_list`, in `crates/protocol/src/lease/flight.rs`.

**Cost.** With batches of over 1,024 pages, a transaction moves fewer of them.
