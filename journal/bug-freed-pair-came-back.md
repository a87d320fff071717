# A pair was gone or freed, and was then read whole

An independent check of clients' histories found it. A job closed its group while one server was silent, and then freed its pairs. The frees were confirmed, and the parcels were read whole once the server was back.
An earlier check had found that a read could say `Gone` in the same way.

**Cause.** A free marks both roots before it takes either, so a client took one missing root as proof that the other was marked. But a group ends server by server, and marks nothing.

**Fix.** The inference is deleted, and so is its exception for roots that a repair had discarded. `Gone` and a free need an answer about both copies (`client/parcels/lookup.rs`). A copy that is whole still counts at once.
A repeated free may now need a server that never returns. So a free of many parcels leaves out those with a silent root, frees the others, and then fails. At first it waited 2 s for that server beforehand, so a short deadline freed nothing. It now waits last.

**An option that lost.** A missing root could prove a free while its group's share on that server lives. But a pair's reference names no share, and the share's place can pass to another group.

**Cost.** While one of a freed pair's servers is silent, a read or a repeated free of it gives `Busy`, until that server returns or is removed. Streams free no parcels, Dask ends whole groups, and Spark only logs a free that fails.

**Tests.** The scenes `pairs/free-in-a-close`, `pairs/reads-while-a-group-ends` from seed 4 on, and `pairs/free-beside-a-freed-pair`.

Two tests demanded the inference itself, and were replaced:

- `pairs/half-freed` demanded that a free succeeds beside one missing root. It now demands that this free fails, that the marked root is neither read nor listed, and that a client which reaches both servers finishes the free. It catches the same planted bugs.
- `pairs_are_read_and_listed_while_any_one_server_is_silent` demanded `Gone` for each freed pair beside any silent server. It now demands `Gone` exactly while both of the pair's servers answer, and `Busy` otherwise.
