# A late request undid a finished upgrade

**Found by** an independent test of earlier leads. One request of `upgrade` was 2 s late, and a second run succeeded. The request then landed, the region asked for another upgrade, and that dropped all newer parcels.

**Cause.** An upgrade keeps the format's id, so it ends with the word that it began with. The first CAS of another run therefore still succeeded.

**Fix.** That CAS now only begins a review, which clients ignore. The run then reads the header, and claims the region from its own review's word if the header is still old. No finished upgrade leaves that word. A mark of a finished upgrade would have needed a new format, and the late CAS would still have stopped the pool.

**Cost.** One round trip for each server.

**Test.** `a_late_cas_of_an_earlier_run_leaves_a_finished_upgrade_finished`, with the planted bug `upgrade-claims-without-a-review`.
