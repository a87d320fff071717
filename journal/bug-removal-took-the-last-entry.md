# A removal took the last entry of a group that had lost parcels

**Who found it.** An independent reviewer of earlier fixes.

**How it showed.** An idle group had a parcel on server 0, which lost its memory. Server 1 was then replaced in good order. The job restarted within its keep time, and its list was empty and gave no error.

**The cause.** A removal noted a loss only in the group's entries on the other servers. Here there were none, so the group went with its last entry, and the next join made a new one.

**The fix.** If the leaving server has the last entry of a group that has lost something, the operator first gives that group an entry on another server, with the same record and time. It links the two in a member's order.

**The test.** The simulator's suite `groups` runs `remove_the_last_entry`, also with two removals in a row and with operators that crash.

**The cost.** A removal takes about ten more round trips for each such group.

If no other server has room for the entry, [the removal refuses](bug-removal-forgets-what-it-knew.md).

[A group's identity](bug-group-identity.md) explains the design.
