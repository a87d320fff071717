# Three loose ends of added and removed servers

**Found by** an independent test of the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| A warden was stopped right after `server add`, and moved by `cp`. Every group was then `PartlyLost`. | A copied log needs most servers' marks, and the new server had none yet. | The command waits up to 2 s for that mark. |
| `health --server` passed a removed server, with the earlier pool file. | It asked the others only whether the region was replaced. | It fails for a removed server too. |
| `server add` advised `upgrade` for a node that was retired before the upgrade. | That fault lacked the advice to use `--force`. | It has that advice. |

Counting a server without a mark lost, since the leader may have counted its blank region as written.

**What is left.** The same false `PartlyLost` follows if a warden is stopped and copied within a second after half of the servers were formatted.

**Cost.** `server add` takes up to 2 s longer.

**Tests.** `an_added_server_has_its_mark_at_once` and `a_removed_server_is_not_ready`. The advice has none.
