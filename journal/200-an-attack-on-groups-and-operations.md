# An attack on groups, parcels and operations

**Status:** five defects are fixed, and two are open.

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

## Open

- **A longer keep time can miss a server.** A member asks for 600 s while a server is down, on which the group has 4 s. Every member leaves before that server
  is back. The entry there runs out, and the next join gets a new, empty group. A joiner cannot tell that from a close that was cut off, so the record must learn to say which it was.
- **A group without members gets a false `PartlyLost`** if one server number is removed in good order twice. The settings remember only the last retired format.
  No parcel is lost, and `list_surviving` gives them all.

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
