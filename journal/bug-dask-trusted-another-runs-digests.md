# Dask took one run's digests for proof about another

**Who found it.** An independent test of the libraries.

**How it showed.** A job split an unseeded table, and sent one half through two shuffles. The first shuffle ran as plain P2P, because the pool had been absent for a moment. A server then lost its memory. The job finished with about 1,500 of 7,000 rows missing, and as many twice. The finder saw the same when another query had shared the first shuffle.

**The cause.** The second barrier noticed other rows, and searched upstream for all that had come of the old ones. That search stopped at any barrier whose *task* had digests. But those digests were of the first shuffle's second run. Its first run had left none, so nothing had been compared.

**The fix.** The search now stops only at a *run* whose own digests are on record. A barrier's run gets on that record only if each of its inputs has a digest. Otherwise the search goes on to the sources, and the job starts afresh or fails with `LostError`.

**The cost.** None without a fault, beyond one pass over a barrier's inputs. After a fault, a job whose rows have changed now fails where it gave wrong rows.

**The tests.** `test_a_loss_never_trusts_a_shuffle_for_the_digests_of_another_run`, and the case `dask_mixes_two_runs_after_an_unpooled_shuffle`.
We also tried to stage the shared query, in three orders. The old code failed with `LostError` in each, so those variants proved nothing, and are not in the tree. An independent test of the fix then staged it: the other query must use both halves, and its own shuffle must be unread. The old code lost 1,480 rows there, and the fixed code gave `LostError`. `test_a_loss_never_trusts_a_shuffle_that_another_query_has_run_again` is that case. It needs `persist`: `Client.compute` leaves the steps after the shuffle unfused, so the queries share those too, and the old code then refused.
