# Dask mixed a source's second and third runs

**Found by** an independent test of the connectors, in 5 of about 220 jobs on random sources.

**Symptom.** A table was split at random, and each half was shuffled. After one lost server, the job succeeded with up to 17% of its ids missing, and others twice.

**Cause.** The two shuffles met the loss at different times, so the source ran a second time for one and a third time for the other. The third run was let pass, because its shuffle had digests to check it by. But the other shuffle's barrier came first, found other rows, and took back what had come of the *first* run, those digests included. Nothing then compared the second run with the third.

**Fix.** `take_back` now drops what came of every run that a fault has replaced. Where it discards a digest, it does the same for all that the digest stood for.

**A failed attempt.** With only the first half, a partition that had not yet run again kept its old digest, and one test in six ended in `LostError` where the job could have started afresh.

**Cost.** None without a fault, or if the sources repeat their rows. Otherwise more tasks can run again, and a job can fail although the part that is in use came out the same. The finder's random jobs then gave 107 right answers, 117 refusals and no wrong answer, with a server lost every few seconds.

**Test.** `test_shuffles_that_restart_in_turn_end_with_one_run_of_their_source`. Without the fix it failed six times of six, four of them with wrong rows.
