# An attack on groups, parcels and operations

**Status:** seven defects are fixed. What remains is under [Open](#open).

A reviewer who had written none of this code read `parcels`, `settings`, `admin`, the warden, the command and the node's identity, in order to break them.
Each suspicion was then tried on real processes over loopback. A reboot was a node with a blank region and another boot id.

## What broke

| What a user saw | Cause | Fix |
|---|---|---|
| A job with a keep time of 600 s restarted after 8 s, and its list was empty, with no error. | A member with a short keep time had extended the group to a new server. That entry ran out, and one ended entry ends the group. | A member adopts the longest time of any entry, when it joins and when it renews. |
| 2 of 16 seals on a draining server failed after 30 s. | The sealer's seat was empty before the root was sealed, so the sealer left. A warden then freed the parts as orphans. | The seat stays until the root is sealed. |
| A running member's parcel was gone, after a server had been replaced and the pool had lost power. | The format made every server a founding one, and a pool file gives the route to those. So an older file led to the old machine for ever. | The pool file records which servers were `added`. |
| After a rolling restart of an idle pool, one reboot kept every client out, and no warden formatted the server. | Only clients caught nodes up, so no server could vouch for another. | A warden catches nodes up, on the same proof. |
| A read of a freed parcel on a drained server gave `Unreachable` after 30 s. | A reader has no seat there, and so no channel. | The session reads the table. If that is empty, the answer is `Gone`, in 1 ms. |

The first two have scripts in the suite `groups`, and three planted bugs. The other three have tests on real nodes, because the simulator has no pool file
that is written, no supervisor of a warden, and no channels of the library. Trying the listed address when the file's address fails would also mend the third,
but it gives a server two addresses at once. That comparison was made only on paper.

## A keep time that missed a server

A member asked for 600 s while a server was down, on which the group had 4 s. Every member left before that server was back. The entry there ran out, which looked like a close,
and the next join got a new, empty group. The options were compared on paper, and only the last was built.

| Option | Verdict |
|---|---|
| The join waits until it has reached every entry. | Only this holds in every partition. But a job that restarts during an outage could not join, not even to close its group. |
| A member stays until every entry has the time. | Its process may exit. |
| A watcher asks the other servers before it ends an entry. | Every end would need every server. |
| **The join marks the entries that it reaches, and their watchers pass the time on.** | The mark is a spare state code, so no word grows. If no watcher reaches both servers in time, the mark turns the missing entry into `PartlyLost`. |

The first version marked at every join that missed a server. Two of 2,000 seeds of `parcels` then failed: one group was kept too long, and one gave `PartlyLost` where it should have ended. Now only a join that
brings more time than an entry has left sets marks. The second version let an entry that had replaced a lost one stand in for it, and took the marks away. The new script `miss_a_server` caught that.

## A server number that was removed twice

A group without members got a false `PartlyLost`, because the settings remembered only the last retired format of a number. They now remember 16. A list without a bound would not fit their buffer.

## Open

- **A longer keep time can still come too late.** That needs a watcher of the missed server that cannot reach a marked one, for all the time that the entry has left. The parcels on that server are then lost, and a list says so.
- **A close that misses a marked entry** gives its error as before. But the next join then gets the old group with `PartlyLost`, and must close it again.

[Decision 225](225-a-mark-travels-with-the-time.md) closes two further holes, which were a joiner that dies half-way and the 17th removal of one server number.

## What held

- 5,000 groups and up to 50 jobs a second, through a node's restart, an added server and a reboot. The only errors were one `LeaseLost` for each client, and `Gone` for a third of the parcels, as one of three servers had rebooted.
- 640 clients that join one name at once, five times, once during a node's restart. Each list had 640 parcels.
- A sealer of 64 GiB that was killed after 24 GiB. Its parts were back in 5.1 s, and its earlier parcel stayed.
- Three reboots under two wardens, each mended in 17.7 s. A power cycle, and `group end` under a running member, both as `docs/operations.md` describes them.
  That page wrongly said that a drain never outlasts a power cycle. A warden that keeps running brings the drain back.
- Calls on a frozen server ended within 0.5 s of their deadline of 30 s. A join took 1 s, and a close 3 s.

## The tests that had changed

The changed tests of groups and operations are as strict as before. Two things were wrong beside them.

- The simulated client had come to keep its path after a session's end, and six checks took a path for a seat. So 30 seeds of `reboots` failed wrongly, and
  some checks could not fail. They now use a flag that changes exactly where the path used to.
- The checker forgets the holders when a forced format makes its claim. Only the new suite `operators` does that, and a forgotten holder still counts for its validity window.
  But a format that waited only a quarter of a lease passed that suite. The script now demands the whole lease, and that bug is planted.

A second reader compared both changes with the checks before the port, and found them as strict.
