# One wrong region destroyed a whole pool

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** Two pools had the default name. A node of one was started for 1.5 s on a region of the other. Holders lost their pages on every server.

**Cause.** The name was a pool's only identity, and every copy of the settings was merged. The stray copy recorded later formats, so all real regions counted as replaced. `server add` of such a machine did the same.

**Fix.** `keelring init` draws a pool id, and each founding draws a founding id. Both are in every header. Settings merge only within one founding, which also separates pools that were made from copies of one file.
[The protocol](../docs/protocol.md#which-pool-a-region-belongs-to) has the rules. A region of another pool or founding is formatted or added only with `--force`.

A first draft could split a pool. If only one server had settings, and its format had just begun, the format of a blank server founded the pool anew. A founder now watches unfinished formats for a lease.

**Tests.** The simulator's suite `foundings`, with the planted bugs `foundings-look-alike`, `founders-disagree` and `founding-beside-a-format`, and `crates/cli/tests/commands/strays.rs`.

**Cost.** Format version 5, and a new field in the pool file. Grabs and transfers have no new verb. Repeating a format that was interrupted on all servers takes one more lease.
With a copied or id-less pool file, a new client that reaches only the stray region still takes it for the pool's.
