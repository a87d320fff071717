# An old disk hid the servers that were added since

**Found by** an independent test of the operator's tools.

**How it showed.** The wardens' directories went back to before some servers were added, and all earlier servers were blank. The wardens formatted and governed those. A job found its group empty, although every pool file listed the healthy servers. `doctor` advised `server add`, which wiped them without `--force`.

**Causes.** A cold start asked only the servers of its own map, and took the pool file's only for another founding. And `server add` took every region of this founding whose number the map lacked for one that had been given up.

**Fix.** A cold start also reads the servers of the warden's pool file, and takes a later map from them. If the file calls a server added of which the map has never heard, that server is awaited like a silent member. `server add` forces a format only if the map knows the region as removed, or if the region has never lent.

**What is left.** If the warden's pool file is as old as its disk, nothing that it can reach knows of the other servers. Their parcels then stay intact, and [a copied log](bug-restored-log-passed-for-current.md) still flags each group.

**Cost.** A cold start with an outdated file takes one more round, which is a second if a server of that file is silent.

**Tests.** `an_old_log_waits_for_the_servers_that_the_pool_file_has_gained` and `adding_a_server_that_the_wardens_have_forgotten_destroys_no_parcel`, with three planted bugs.
