# A rebooted server comes back by itself

**Status:** adopted, in `crates/control/src/revive.rs`. The options were compared on paper.

## The problem

A reboot is an ordinary event, but the server stayed out of use until an operator formatted it. A blank region alone proves nothing. The node may have the wrong path,
while the right memory still holds clients' pages.

| Option | What goes wrong |
|---|---|
| The unit runs `keelring format` at each boot | It cannot tell a reboot from a wrong path, and would put allocator logic on the server. |
| A warden formats any region that stays blank | A wrong path, left for long enough, gives one server two regions. |
| The node remembers its last boot on its own disk | A server need not have a disk, and a restored disk would lie. |
| **The settings record where and in which boot each server was formatted** | Chosen. |

A node's greeting has its machine's boot id, and a digest of the machine id and the region's real path. If only the boot id differs from the record, the old memory is certainly gone.
The record also holds the header, so the warden repeats the geometry. [The operator's guide](../docs/operations.md#when-a-server-restarts) lists the other conditions.
Two wardens need no election, because [the format's claim](120-a-format-claims-its-region.md) admits one.

The same record makes clients refuse a region that a later format has replaced. A client learns that from any other server that has the record.

## After a power cycle

No server can then vouch for another, so an operator formats. The limits come from the pool file, which the commands already kept up to date for servers. A second file would be one more thing to copy.
The file's limits get the lowest revision, so a warden that outlived the power cycle brings back every later change.

## Checks

    keelring-lab sim --suite reboots

Two wardens race, and each is killed or frozen half of the time. A holder sleeps for up to a minute. Six of every ten seeds are cases in which the wardens must leave the region alone.
Five planted bugs name the suite.
