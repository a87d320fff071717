# A format claims its region, and the settings are the only list of servers

**Status:** adopted, in `crates/protocol/src/admin/{format,claim,add}.rs` and `crates/protocol/src/settings`. The options were compared on paper.

## A format excluded nobody

A format looked for clients, and then zeroed the format word with a WRITE. A client that joined in between kept a page that the new ring lent again.
Two formats of one node interleaved their WRITEs, and lost pages. The simulator had seen neither, because it formatted only before a run or after a loss of memory, and one command at a time.

| Option | What goes wrong |
|---|---|
| Claim the word by CAS, look for clients, and undo the claim if there are any | Clients refuse a claimed region. A format that is refused, or killed before it undoes its claim, would take a healthy server out of use. |
| Claim with a plain lock, which a repeated command breaks | The first formatter may only be frozen. Its WRITEs would land in a region that lends. |
| **A review that hinders nobody, and then a claim that is a lease** | Chosen. [`format.rs`](../crates/protocol/src/admin/format.rs) has the steps. |

The claim needs no new timer. The keep-alive already ends a session that stops acknowledging, and a formatter acknowledges only when its CAS on the claim has won.
The price is time: a format of a region that is not blank waits for a lease, and so does a formatter that takes over from a dead one.

Two `server add`s of one node now both succeed. The loser of the claim decides afresh, finds the winner's format, and makes the very same entry in the settings.

## The command's advice split the pool

The members were the union of the pool file and the settings. An operator listed a new server in the file, and `server add` advised `format`. New clients then used that server, and
running clients never heard of it, so a group expired there. Better advice would have left the two lists. Now the first format writes the file's list into the settings, and from then
on the file only says where to start. A founding server's address still comes from each machine's own file, because machines may have different routes to it.

## Evictions and unset limits came back

The settings have a fixed buffer, so they dropped the oldest eviction and the oldest record of an unset limit. Larger buffers would only move the defect.

- An unset limit is forgotten only when every server has seen it. The settings then keep one revision, up to which a missing limit means "unset". While a server is silent and the buffer is full, a change is refused.
- A client remembers its own eviction. The settings also keep the revision of the last eviction that they dropped. A client that has lost a lease, and has slept past such a revision, takes itself for evicted.
  That can stop an innocent client, but only one that lost its lease while it missed over 1,024 evictions.

## Checks

    keelring-lab sim --suite operators

The suite runs up to three commands at once beside clients that join, and kills, freezes or cuts off a command between any two verbs. Every WRITE of a formatter must land under a claim.
Eleven planted bugs name the suite in `scripts/mutants.toml`.

Five of 20,000 fresh seeds failed, 7012687 among them. We had assumed that an addition has taken effect once any server has stored it, like every other change. But a new server lends nothing until its own copy
lists it, so `server add` reported success for a server that no client used. The command now fails unless the new server has stored the addition.
