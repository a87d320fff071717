# An empty survivor left no tombstone

**How it showed.** A reviewer found it by reading, and a script confirmed it. A group lost its memory on a majority, and survived only on a server where it had no parcel. The job's next run could not reach that server until the entry had expired. Its list was then empty, and gave no error.

**The cause.** Only an entry that expired with parts left a tombstone.

**The fix.** An empty entry leaves one too if it has noted a loss, or if its server's settings show that an entry of its record went with a format or a forced removal.

**The test** is `outlast_an_empty_survivor` in `suites/groups/outages.rs`.

**The cost.** The expiry of empty entries takes about three more round trips, for all of them together.

**Its limit.** The survivor's server must have heard of the loss before the entry expires. A restarted node has, since it must catch up first. A server that is cut off from the operator and from all other servers for the whole keep time, and has a watcher of its own, has not.
