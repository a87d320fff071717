# An older region under a late volume cost the real one

**Found by.** An independent test of [the fix for late volumes](bug-late-volume-was-formatted.md).

**Symptom.** A pool was formatted before its volumes were mounted, and again afterwards. Later a node ran for 3 s without its volume. Its holders lost their pages, and the wardens took the hidden region for the server. A holder also gave up after four leases of a replaced region, or of another pool's.

**Cause.** Holders and wardens took another founding at the same path for proof that the file had been overwritten. A path names a file only while the mounts stay the same.

**Fix.** Another founding replaces a format only if it is provably later: its header names that format, or the node has rebooted, or it was formatted during the node's present run. For the last, a format writes the node's incarnation into the region. Every other region counts as silence, as a blank one does. Only a client that is closing still gives up after four leases. At first it did not, and seed 151 of the suite `distances` never ended.

A map can lack a server's format, after formats side by side. The wardens then took any founding's region for that server, which failed `a_pool_from_a_copy_of_the_file_is_told_apart_by_its_founding` in 2 of 17 runs. They now need the same proof.

**Ways not taken.** The formats' revisions would order the two, but they come from operators' clocks. The node's own clock would do, but the wardens would have to keep a time for each server.

If every volume is late, [the node itself must refuse](bug-late-volumes-showed-an-older-pool.md).

**Cost.** A pool may be founded anew with no such proof: on other paths, or on deleted regions whose nodes then restart. Its earlier holders get `Busy` until they are restarted or the wardens record the new formats. Wardens with the earlier disks need `format --force`.

**Test.** `an_older_founding_under_a_late_volume_costs_no_page_and_no_parcel`, with the planted bug `path-proves-a-successor`.
