# A few full servers made the pool look full

Independent checks of clients' histories and of the library found these.

| How it showed | Cause | Fix |
|---|---|---|
| A put with a short deadline called the pool full. | At the deadline, `Store::gather` gave its last server's refusal. | It gives the verdict of the last whole turn. That is `Busy` if no turn has ended, or if a silent or unopened server may have room. |
| A put for one server called a silent pool empty. | It asked a draining server. | It asks only lenders (`a_draining_server_does_not_call_a_silent_pool_empty`). |
| Writes failed once the file systems of all four homes were full. | Only dry rings make a client open other servers. | The call then searches the pool as it does for a second copy, for as long as `full_wait`. |
| A seal on a full file system took its whole deadline. | The table grows by pages that the session writes. The node ended that session, and the seal tried again. | For 10 s after such a refusal, seals use only the slots that have memory. Without any they give `TableFull`, whose message names the file system. |

**A failed attempt.** At first the search began only if every lender was without memory, and had no bound. An independent test showed that one lender with a dry ring prevented it, and that a stream stalled for 30 s among 32 full servers.

**Cost.** Each write beside full homes first tries those. Each client that seals on a full file system breaks its session once in 10 s.

**Tests.** `a_put_that_has_time_only_for_a_full_server_does_not_call_the_pool_full`, `writes_go_beyond_the_homes_if_all_their_file_systems_are_full` and `a_seal_whose_table_cannot_grow_is_refused_and_does_not_time_out`.
