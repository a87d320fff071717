# A lost entry hid a silent one

**How it showed.** An independent tester of parcels had a group reach server 2 while server 0 was paused, so that only server 1 named that entry. Server 1 then lost its memory. The job joined again while server 2 was paused, even with a longer keep time. The parcel on server 2 went on its old time.

**The cause.** A joiner marked the group, or refused a longer time, only if a record named an entry on a silent server.

**The fix.** Once a group has lost an entry, its joiners suspect one on every silent server. A mark goes only when every server of the pool has answered.

**The test** is `rejoin_after_the_witness_is_lost` in `suites/groups/outages.rs`.

**The cost.** A partly lost group gets a longer keep time only while every server answers.
