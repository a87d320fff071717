# Six faults that were seen once, or only read

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

Each of these was suspected after one odd run, or after a reading of the code. Two were real, and are fixed.

| The doubt | The verdict |
|---|---|
| Grabs briefly got `Unusable` under rapid adds and drains. | **Real, and fixed.** A client remembered that a server was draining until it had a seat there again. If that server was now the only lender, a refused grab gave the old reason. `Draining` and `Removed` no longer count against a server that lends, so the grab gets `Busy`. The test is `a_server_that_has_just_stopped_draining_is_not_unusable`. |
| Quarantined queue pairs kept channels out for 28 s. | **Real, and fixed.** Only a new session shortened the quarantine when the device ran out. A refused channel now does so too. The price is the shorter quarantine of 3 s in that case. The test is `quarantined_queue_pairs_keep_no_channel_out_for_long`, on the stand-in. |
| On RDMA without the keep-alive, a reset of a client's NIC costs its lease while the node's process is stopped. | **Real by reading, and a limit.** The reset destroys the client's queue pairs, and only the node can make new ones. To the others, whose recovery must go on without the node, that client looks like a dead one. [The promises](../docs/promises.md#what-can-lose-data) now say so. With the keep-alive, a stopped node is an outage for everybody. |
| A new format can have the 16-bit hash of a format that was lost before the last. | **Harmless, by reading.** A missing entry now always counts as lost, and a token also has 27 bits of a hash of the whole format id. The short hash matters only once the new format is retired. The removal first notes a loss for every token with that hash whose entry is missing, which includes the lookalike. |
| A first page took 1.3 s after a restart beside a paused server. | **It is `connect`'s documented wait.** With three servers, one paused and one just restarted, `connect` took 1.01 s in four runs of four. The first page of the restarted server came within 1 ms after that. |
| `key retire` once kept saying that the old key is needed. | **Not reproduced, and its cause is not known.** Fifteen changes of key all ended at the first try, with a warden, six holders, clients that came and went, and restarts of nodes. The command rightly says this while a node is silent or a client is paused, and it then changes nothing. |
