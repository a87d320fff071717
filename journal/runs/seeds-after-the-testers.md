# Fresh seeds after the testers' finds

A change to the protocol shifts each seed's schedule. So a failure is traced on the commit where it showed, and a script then stands in for its seed.

## The campaigns

| Commit | Suites | Seeds | Failures |
|---|---|---|---|
| b976c560 | Several | 37,624 | 4, which were all traced. Their fixes are in the journal. |
| e55a8296 and the commits just before it | Mainly `parcels` and `hazards` | 29,000 | 7, which are below. |
| a8bd70c4 | All, with their usual seeds | The usual | `leases` 74 and `groups` 1073, which are below. Also 23 of `restores`, whose script [demanded an earlier bug](../bug-distant-witness-passed-for-silent.md#two-more-ways). |
| cf5878e5 | `parcels` and `operations` from 81000000 | 4,000 each | `parcels` 81000243 was a late WRITE of a name. 81000171 and 81002687 ended a group late, and were not traced. All three pass now. |
| 99be44b8, with the fixes below | All, with their usual seeds | The usual | None |
| 99be44b8 | `parcels` from 81000000, `hazards` from 82000000, `pools` from 83000000 and `operations` from 84000000 | 3,000, 1,000, 500 and 500 | `parcels` 81002401 |

## The failures

| Seed | Commit | Cause | State |
|---|---|---|---|
| `parcels` 1290 | e1170141 | [A late WRITE of a name hid a group](../bug-late-name-hid-a-group.md), without the keep-alive. | Fixed |
| `parcels` 72003593 | e55a8296 | [A damaged parcel was called gone](../bug-damaged-open-parcel-was-gone.md), without the keep-alive. | Fixed |
| `groups` 1073 | a8bd70c4 | [A new group was extended to a closed group's entry](../bug-new-group-took-a-closed-groups-entry.md#an-extension-to-a-dead-creators-entry). | Fixed |
| `parcels` 187 | With the fixes in this table | [A client waited for a silent witness, although another answered](../bug-slow-witness-delays-a-return.md). | Fixed |
| `parcels` 71001601 | Just before e55a8296 | It was reported as a WRITE after the quarantine, without the keep-alive. It does not fail on e55a8296 or 7ca09223, so it was not traced. | Unknown |
| `leases` 74 | a8bd70c4 | The simulated node gave a client that was cut off a place in its queue. | The simulator is fixed. |
| `parcels` 72008523, `hazards` 73001064 | e55a8296 | [A client waited for a slow witness](../bug-slow-witness-delays-a-return.md). In the second, its session also lapsed meanwhile. | The lapse is fixed, and the wait is a known issue. |
| `parcels` 72006721, `hazards` 73001664 | e55a8296 | [A watcher left a mark without a date](../bug-late-behind-an-unwatched-mark.md#the-last-passing-left-a-mark-without-a-date). | Fixed |
| `parcels` 71000992 | Just before e55a8296 | [A mark had no date](../bug-late-behind-an-unwatched-mark.md#a-renewal-was-cut-short-before-its-date). | Fixed later |
| `parcels` 81002401 | 99be44b8 | A grab got `Busy` after 300 ms, although a near server had a free page. [It began during a refill from a far server](../bug-grab-waited-for-the-far-server.md#a-grab-that-began-during-the-far-servers-refill). | Fixed |
