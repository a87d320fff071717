# A mark was lost with its server

**How it showed.** A job rejoined while its parcel's server was down. The one server that it reached then lost its memory, or was removed by force. The parcel ended on its old time. This was found by reading.

**The cause.** A new watcher looks for marks on the other servers before it ends an entry. It took an empty or removed server for one that had no mark.

**The fix.** If the record names an entry of a format that is gone and was not retired, the watcher waits as for a silent server. It need not wait once both nodes have run for the keep time, since the join was then before that. So clients that live briefly still end such a group, unless the server was removed and not replaced.

**The test.** `lose_a_mark` in the simulator's suite `groups`, which failed before the fix.

**The cost.** Without a watcher that has been connected for the keep time, a partly lost group can end up to one keep time late.

**Its limits.** A node's uptime says nothing of a `format --force` on a running node, or of a spare that ran long before it replaced a server that was removed by force. In those two cases only the restart of the watcher's own node makes it wait. A mark on a lost server that the record does not name cannot be suspected at all.
