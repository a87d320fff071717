# Old settings came back after a power cycle

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** All servers lost their memory under a running client, and were formatted. The client then published its old settings. A live server was removed, a removed server lent again, or a drain that was over made grabs end with `Empty`.

**Cause.** A pool that is founded anew starts at the lowest revision, so every old entry won the merge.

**Fix.** Each founding has [an id](../docs/protocol.md#which-pool-a-region-belongs-to), and foundings have no order. A client without a seat, or a warden whose founding is gone, forgets its settings and follows the new founding.

**Tests.** The scripts `outlive_a_removal`, `found_after_an_interrupted_format` and `found_beside_a_silent_server` in the simulator's suite `foundings`, and the unit test in `crates/keelring/src/admin/warden.rs`.

**Cost.** After a power cycle only the pool file's servers and limits come back. A warden no longer restores drains, evictions or other limits.
`format --force` founds no pool beside a silent server, whose holders would be cut off from the others. A client with a seat on a server that stays silent cannot follow a new founding, and must be restarted.
