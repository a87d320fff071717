# A list missed a put that had timed out

**Found by** an independent test of the clients. A put timed out while its node paused. The same client's next list lacked the key, and a later one had it.

**Cause.** A list waited only for interrupted seals, and only until their deadlines. It never waited for a commit that a failed seal had left in doubt.

**Fix.** A list waits for every seal of its client whose caller has gone, and then for the group's roots in doubt (`await_failed_seals`).

**Cost.** If a server falls silent in the commit of a pair's root, that client's lists of that group fail with `Unreachable`. They work again once the server is back or removed, or the wardens have replaced its copies. Waiting longer would let one dead server block those lists for ever.

**Still open.** Another client's list knows nothing of the doubt. A root may also turn up if its server returns after its copies were replaced.

**Test.** `the_first_list_after_a_put_that_has_timed_out_is_final` holds the commit back. Its planted bug is `list-passes-a-seal-in-doubt`.
