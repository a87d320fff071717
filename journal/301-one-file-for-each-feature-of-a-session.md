# 301. One file for each feature of a session

**Status:** stands.

`Connection` had 47 fields, for the ring, the leases, the settings, the groups and the witnesses. Every coming change met there, in `Driver::session` or in `layout/mod.rs`.

| Option | Verdict |
|---|---|
| Give each feature its own object, and pass it beside the connection. | The cleanest, but nearly every function of the protocol would get more parameters, and the steady path is about to be redesigned. Not built. |
| A map from types to state, as in HTTP libraries. | A lookup at each use, and no compiler's check of who uses what. On paper only. |
| **One struct and one file for each feature, inside the connection.** | Chosen. |

`Connection` now has 15 fields. The driver's session is three tasks, which hold a seat, follow the pool and watch others. The layout has a file for each area.
The groups moved into `client/parcels/groups/`, whose `mod.rs` lists what the parcels use of them. A seal needs only `open_share`. The circle between the two stays until the wardens own the groups.

One whole trace and two runs' totals from each of 28 suites of the simulator were identical before and after.
