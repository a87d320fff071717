# A single returned page can stay away for about four seconds

**Who found it.** The fault test `an_evicted_clients_pages_wait_out_a_lease_and_then_all_come_back`, on commit e5baf74b. **This bug is open.**

**How it shows.** After the load, the pool is drained, and each idle client returns one page. In 2 of 33 runs, one of those pages reached the only asker 4 s later. No page was lost.

**The likely cause, which has not been traced.** Both times, the page came 5 s after the load had ended. That is how long a client keeps a page for [a caller that asks seldom](bug-seldom-and-distant-callers-starve.md).
Such a client passes the page on only if few batches have been taken since its caller was refused, and the drain has taken many. We do not know whether earlier commits did the same.

**The test.** That fault test fails by this bug now and then. No script shows it yet.
