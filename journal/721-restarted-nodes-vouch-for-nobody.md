# 721. Restarted nodes vouch for nobody

**Status:** adopted, in [`catch_up.rs`](../crates/protocol/src/client/driver/catch_up.rs).

## The problem

Two cases gave old memory to a new client. In `original_is_served_after_its_copy`, a copy of a lone server's region had served elsewhere, and the original came back with a freed parcel.
In `new_key_uncovers_an_older_pool`, a node started without its volume, on the region of an older pool that lay beneath.

Each node saw exactly what a plain restart shows. The client then caught it up, by [the rule](96-a-restarted-node-catches-up.md) that all other servers had answered and knew of no change.
In a pool of one server that rule asked nobody. In a pool whose nodes had all restarted, it asked only servers that could be just as old.

## The options

| Option | Verdict |
|---|---|
| Mark hidden regions by their path alone | The mark stays in one IPC namespace, and never reaches an original on another machine. |
| Require the leader only in a pool that has had wardens | A hidden pool has usually had none. |
| Require the leader after every restart | A new client would need a warden although another server can vouch. |
| **At least one of the servers that answer must itself have caught up** | Chosen. It is one more condition, and holders still go on at once. |

The leader now also shuts an original out *before* it lets the copy lend. Our first attempt at that hung, because the decision waited for a mark, and a mark waits for a stamped node. That decision now needs no mark.

## The cost

After a restart of all its nodes, a pool serves new clients only once a warden leads. The simulator gives such pools a leader. For a lone server that has never had wardens, it writes the stamp itself.

## What is left

- Wardens that have never seen the newer region take the older one, since nothing that runs knows better.

A region that has `--assume-current` now [waits for the leader too](791-an-assumed-region-waits-for-the-leader.md).
