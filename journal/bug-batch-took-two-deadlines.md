# A batch of reads took two deadlines

**Who found it.** The [independent check](runs/history-check-of-5e5ad6e.md) of commit 5e5ad6e.

**How it showed.** `read_parcels` with one open and one unopened parcel on a silent server took twice its deadline.

**Cause.** The call first opened its parcels and then read them, and each step had a deadline of its own.

**Fix.** Each attempt now opens what it can and reads what is open, under one deadline. One deadline for the two old steps would have left the healthy reads no time.

**Test.** `a_batch_has_one_deadline_and_fails_only_the_reads_that_need_a_silent_server`.

**Cost.** None.
