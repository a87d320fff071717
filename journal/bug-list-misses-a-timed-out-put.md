# A list missed a put that had timed out

**Found by** an independent test of the clients. A put timed out while its node paused. The same client's next list lacked the key, and a later one had it.

**Cause.** A list waited only for interrupted seals, and only until their deadlines. It never waited for a commit that a failed seal had left in doubt.

**Fix.** A list waits for every seal of its client whose caller has gone, and then for the group's roots in doubt (`await_failed_seals`).

**A failed attempt.** At first a list also waited for a dead server's doubts, until the wardens had replaced its copies. An independent test showed that in a pool of two, lists of pairs then failed for the whole outage. `pairs/list-after-a-failed-seal` guards that.

**Still open.** Another client's list knows nothing of the doubt. It could wait for every claimed slot of its group, but any paused sealer would then stop all lists for its lease. A root may also turn up if a list of pairs did without its server.

**Test.** `the_first_list_after_a_put_that_has_timed_out_is_final` holds the commit back. Its planted bug is `list-passes-a-seal-in-doubt`.
