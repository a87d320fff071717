# A mark was lost with its server

**Who found it.** That was not recorded.

**How it showed.** A job rejoined while its parcel's server was down. The one server that it reached then lost its memory, or was removed by force. The parcel ended on its old time. This was found by reading.

**The cause.** A new watcher looks for marks on the other servers before it ends an entry. It took an empty or removed server for one that had no mark.

**The fix.** If the record names an entry of a format that is gone and was not retired, the watcher waits as for a silent server. It need not wait once both nodes have run for the keep time, since the join was then before that. So clients that live briefly still end such a group, unless the server was removed and not replaced.

**The test.** `lose_a_mark` in the simulator's suite `groups`, which failed before the fix.

**The cost.** Without a watcher that has been connected for the keep time, a partly lost group can end up to one keep time late.

## Marks that a node's uptime did not show

**How it showed.** A reviewer found three more cases by reading, and scripts confirmed them. The mark went with a `format --force` under a running node. Or a spare that had run for long took the lost server's number. Or the watcher's record did not name the server that had the mark.

**The fix.** The word which says that a node has caught up now also says when, and a format writes it afresh. Watchers use that time in place of the uptime. They suspect every server whose present format their record does not name. A watcher that has itself seen an outage of its server always waits.

**The test** is `lose_a_mark_unseen` in `suites/groups/outages.rs`.

**The cost.** A group that lacks an entry on some server can end up to a keep time late after a restart, a format or an addition. Once a server has been removed by force and not replaced, that holds for every group after a restart of its node. The word keeps only 36 bits of the node's incarnation.

**Its limit.** A pause leaves no trace in a node. So a new watcher of a server that was only paused suspects no mark on a server that was removed by force, if its record does not name that server. Every group that is made after such a removal looks the same, and brief clients could otherwise end none of them. No member has then reached the entry for a keep time in which others did.
