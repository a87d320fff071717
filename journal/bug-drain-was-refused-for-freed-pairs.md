# A drain was refused for pairs that had been freed

**Who found it.** An independent test of the fixes to the operator's commands.

**How it showed.** In a pool of two servers, a group had put a pair and freed it. `server drain` refused, since that group's pairs could not move.

**The cause.** [The check](bug-drain-stopped-puts-of-pairs.md) went by the wardens' note that the group has put pairs on the server. A free needs no warden, so it does not clear that note.

**The fix.** The group must also still have a parcel on the server.

**What remains.** A group that has freed its pairs there, but keeps parcels with one copy, still needs `--force`. Telling those apart would take a read of every part.

**The cost.** One snapshot of the server, if the drain would leave only one rack.

**The tests.** The case `drain_is_refused_for_freed_pairs`.
