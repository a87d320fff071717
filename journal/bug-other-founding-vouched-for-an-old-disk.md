# Another founding's region vouched for an old disk

**Found by** an independent test of cold starts.

**How it showed.** A warden started on an old disk while a late volume left an older founding's region in view. Intact parcels were `Gone` until the volume came.

**Cause.** A cold start waited for silent and blank servers, but took any other region for proof that the mark was lost.

**Fix.** Another founding's region and a replaced one count as a blank one does (`may_stand_in`).

**Cost.** Such a server can hold up a cold start until its region is back, or it is formatted or removed. `doctor` says so. Its advice now also says that a removal by force needs half of the other nodes running.

**Test.** `wardens_that_start_beside_an_older_founding_wait_for_the_late_volume`.
