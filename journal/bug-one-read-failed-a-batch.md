# One read failed a whole batch

**Who found it.** The [independent check](runs/history-check-of-5e5ad6e.md) of commit 5e5ad6e.

**How it showed.** One reference of a batch named a server that the reader did not know, and another server was silent. Every read of the batch then failed at the deadline, even those on healthy servers.

**Cause.** To call a server absent, a client asks all the others. That wait came before any READ, and could use up the deadline. Its failure named only the silent server, so the batch could not tell which read to put off.

**Fix.** Each round of a batch first finishes the reads that need only servers on which the client has a valid lease. The failure now names the unknown server too.

**Test.** `a_batch_has_one_deadline_and_fails_only_the_reads_that_need_a_silent_server`.

**Cost.** A batch looks at the validity of each server once more. It needs no further round trip while all its servers answer.
