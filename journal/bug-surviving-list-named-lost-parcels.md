# The list of surviving parcels named lost parcels

**Who found it.** The [independent check](runs/history-check-of-5e5ad6e.md) of commit 5e5ad6e.

**How it showed.** A parcel had its root on one server and a part on another, which was wiped. `list_surviving` named the parcel, and reading it gave `Gone`. A job that trusted the list did not compute it again.

**Cause.** A list read only the roots.

**Fix.** If the group has had a loss, `list_surviving` opens every parcel that it has found, within the same deadline, and leaves out those that are gone.

**Test.** `the_surviving_parcels_lack_those_that_had_any_part_on_a_lost_server`.

**Cost.** After a loss, the list READs every part of the group. A list frees nothing, so the remains of a lost parcel stay until somebody frees it by its reference, or until the group ends. Parts whose root was lost [come back sooner](bug-parts-outlive-their-root.md).
