# A test of the Dask adapter sometimes waited for the loss of a lease that did not exist

**Who found it.** The project's own tests.

**How it showed.** `test_tasks_carry_on_after_their_process_has_lost_a_lease` failed in one run of ten, while it waited for its second lost lease.

**The cause** was in the test. It replaced the same server twice within milliseconds. The client's statistics showed that it had no new lease there yet, so the second replacement could cost it none.

**The fix.** The test waits until the client can use the server before it replaces that server. Its checks are unchanged, and it then passed 25 runs of 25.
