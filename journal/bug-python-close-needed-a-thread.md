# Python's `close` needed a new thread

**Found by** an independent test of the clients. At the limit of threads, `close` raised `BlockingIOError`, and the client kept its pages.

**Cause.** A call that the library cannot interrupt gets a thread, so that Ctrl-C ends the wait. It was dropped if that thread could not start.

**Fix.** It then runs on the caller's thread.

**Cost.** Ctrl-C waits for such a call.

**Test.** `test_a_client_closes_in_a_process_that_is_out_of_threads`.
