# A flipped bit in a holder word hid a running member

**Found by** an independent test of restores and damage, which flipped one bit of a running node's region.

**How it showed.** A job with one seat kept its lease and reached all wardens, but its group expired.

**Cause.** The leader knows a member's seat only by the id in that word, and a member that has been seen stops calling.

**Fix.** When the leader's scan finds a new holder word that names no member, it looks for a member whose id is one bit away. If the seat's client info and level word both agree with that member, the leader mends the word.

| Option | Why not |
|---|---|
| The client checks its word with each renewal | That adds a READ to every renewal. |
| The leader remembers the first word of each generation | A new leader has never seen the right one. |
| The leader counts the seat for any member within one bit | That was our first plan. It relies on random ids, and the simulator's are consecutive. It would also leave the word wrong for evictions and pleas. |

**What is left.** The word of a client that is in no group stays flipped. Its pleas then keep no seat, and `keelring evict` does not find that seat.

**Cost.** 48 lookups in the leader's memory for each new seat of a client that is in no group.

**Tests.** The scene `groups/flipped-holder`, with a planted bug, and the case `flipped_holder_ends_a_running_jobs_group`.
