# A tombstone went before anybody had heard of it

**Who found it.** That was not recorded.

**How it showed.** A job's parcel survived only on a silent server, and expired there. The tombstone went after seven days, or when other groups needed its entry. The job's next run then reached that server, and its list lacked the parcel without an error.

**The cause.** The tombstone waited for a member to come, and that wait had no bound.

**The fix.** The tombstone matters only to a group that was made before the expiry, and such a group can be found by its name. So whoever wants the room looks that name up on every server, notes the loss in each such group, and only then frees the entry. The tombstone of an expiry no longer goes by time. Creators clear tombstones away before they let the table grow, so the rest of the table is free for an outage.

| Option | Verdict |
|---|---|
| A filter of the names that were dropped. | It fills up, and then gives every late member an error. |
| Ask only a majority. | After servers were added or replaced, an idle group may be on none of them. |
| **Ask every server.** | It cannot give a wrong answer, and costs room during an outage. |

**The tests.** `outlast_a_namesakes_tombstone` in the simulator's suite `groups` failed both ways before the fix. `create_in_an_outage_after_many_expiries` checks the room.

**The cost.** A join that finds its buckets crowded takes about six more round trips, for four tombstones. While a server is silent, each group that expires with parcels keeps its entry. A long outage with a table's worth of such groups therefore ends in `TooManyGroups`, until that server is back or removed.
