# A put with two copies called an empty pool full

An independent check of clients' histories found it. With a deadline of a few milliseconds, a put advised adding memory while 97% of the pool was free.

**Cause.** The search for the second copy's server ended with "full" unless it had met a silent server. So it said that when it had had no time to ask anybody. It also said so when one server was full and another was only slow or had not been asked.

**Fix.** The search says "full" only after every server that is apart has had its turn. Each must have said so itself, or be silent for longer than a pause, as for a single copy. Otherwise the answer is `Busy` (`client/store/apart.rs`).

**Cost.** A put into a full pool with a pausing server waits for that server before it fails.

**Test.** `a_put_that_has_no_time_for_its_second_copy_does_not_call_the_pool_full`, which fails with the planted bug `unasked-server-is-full`.
