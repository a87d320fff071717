# A group's word counts down

**Status:** the groups' entries on the servers are gone, and [the wardens decide](400-the-wardens-decide-about-groups.md). This was adopted in 3d616f6, in `crates/protocol/src/client/parcels`.

## The problem

A group is a lease that many clients renew, that is found by name, and whose length its members choose. That length can be hours. A seat's lease word fits none of the
three: it has one holder, no name that anything relies on, and a watcher times it in the watcher's own memory.

## The options

These were compared on paper. Only the chosen ones were built.

| Question | Option | Verdict |
|---|---|---|
| Who times a long keep time? | Each watcher, in its own memory. | If no watcher lives for an hour, a keep time of an hour never ends. |
| | **The word holds the time that is left, and watchers subtract from it.** | A watcher's death loses about 2 s. The same field times a creation, an ending and the quarantine. |
| How is a name made unique? | A hash of the name in the word. | Two names that collide would share a lease, and closing one would free the other's parcels. |
| | Allow duplicates, and have members renew them all. | A member must find each duplicate within a lease, or lose parcels. |
| | **Claim an entry, write the name, and read all entries again.** | Of two creators, at least one sees the other. A late WRITE of a name is covered by the entry's quarantine. |
| Through which ledger do an ended group's pages pass? | The watcher's own. | A warden has none, and a client's refills would wait behind the work. |
| | **That of a seat taken for the purpose.** | One path serves clients and wardens. A crash holds the pages up for half a second, and not for a lease. |
| How do clients without groups stay as cheap as before? | **The counters' READ also fetches the number of entries ever used.** | While that is zero, the watcher posts nothing and sets no timer. |

## What failed

The seat for an ending was at first a free seat, which was left in quarantine afterwards. After a mass crash every seat was in quarantine, and an ended group waited for one. The simulator reported
`late_reclaim`, for example at seed 11564 of the suite as it then was. Now a seat that was free is left free, and if none is free, a quarantined seat is borrowed.

One gap remains. While running clients hold every seat of a server, an ended group's pages wait there. The promises say so.
