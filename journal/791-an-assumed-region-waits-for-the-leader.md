# 791. A region that was assumed current waits for the leader

**Status:** adopted, in [`catch_up.rs`](../crates/protocol/src/client/driver/catch_up.rs) and [`tending.rs`](../crates/control/src/leader/tending.rs).

## The problem

With no leader, another server could vouch for a copy that was started with `--assume-current`. Nobody recorded that, so it later vouched for the original too, with the parcels that had been freed on the copy.
A leader left a smaller gap. It shut the original out in its own map, and stamped the copy before any other server had that map.

## The decision

The node's hello says that its region was assumed current, also after plain restarts. No client catches such a node up until the leader has confirmed it.
The leader first records the run, which shuts the original out, and waits until half of the other servers have that map. A new format follows the same rule. Holders resume at once, as after any restart.

| Option | Verdict |
|---|---|
| Treat it as a doubted stop, which counts as silent | Holders would lose their leases without a leader, and an upgrade could not read the region. |
| Let the client shut the original out | Only the wardens know the original's run. |
| A flag for the one start | A restart of the node would drop it. |
| A new field in the hello, and new words in the label and the region | It needs a new format for what the existing words can say. |
| **Name the ordered start in `doubted_stop`** | Chosen. A later incarnation continues that number, while it never continues a doubted stop. The leader confirms it in the same word. |

## The cost

After `--assume-current`, new clients need a leader and half of the other servers. In a pool of two, that is the other server.

## What is left

- Wardens that had never seen the original could not shut it out, until [1103](1103-what-nobody-can-tell-apart.md).
- A holder could free a parcel on the copy before the leader had confirmed it, until [a later fix](bug-original-undid-work-on-an-assumed-copy.md).
