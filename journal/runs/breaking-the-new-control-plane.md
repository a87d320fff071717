# Breaking the new control plane

An independent tester ran commit 0cd88e5a as real processes over TCP, each in a network namespace of its own. The findings describe that commit.

## What was promised

A list is complete or gives an error, a live parcel is never `Gone`, a closed group stays closed, and a page has one holder. The wardens decide only with a current log, and begin no second pool.
A power cut needs no operator. Commands can be interrupted and repeated, and `doctor` names the way out. An upgrade keeps every parcel.

## What was tried

| Test | How often | Result |
|---|---|---|
| Wardens killed, paused, cut off, wiped, restored, moved, added and removed, beside silent and rebooted servers. Clients recorded their joins, puts, pairs, lists, closes and pages, and the operator followed `doctor`. | 71 episodes in four pools of 2 to 5 servers, with 101,439 calls and 18 runs of `recover` | No violation. |
| The history check's `amnesia` and `wipes`, seed 940 | Once each, with 86 faults and 305,029 calls | Clean. |
| Upgrades of a live pool of 94b4ce5a: killed, run three times at once, with a server away, and with old or missing logs | 8 | No parcel was lost. |
| Scenes without load: power cuts, outdated files, a file without wardens, and commands that were killed, repeated, raced or given bad input | 41 scenes, most of them once | See below. The swapped nodes, the copy after a format, and the reboot of the warden's machine all held. |

A reboot was a deleted region with a new id for `--ends-with-pod`. The wardens notice a file that is overwritten in place. So for an unnoticed rollback they went on with copies, and later got the untouched originals back.

## What broke

1. **A list was silently empty,** in 3 runs of 3. A pool grew from two servers to five, the wardens' disks went back unnoticed to before that, and the first two servers rebooted. The other three answered, were ahead, and were in the wardens' pool file. The wardens went on all the same, and `doctor` passed. A cold start asks only the servers that its log knows.
2. **`recover` dropped three healthy servers,** in 4 runs of 4. The story was the same, with a restore that was noticed and an outdated file at the warden. The command's own file listed all five. A second `recover` with a current file did not bring them back, and `doctor` advised `server add`, which formats them. Lists gave an error.
3. With an empty disk instead, `recover` advised `format`, and `format` advised `recover`.
4. With the disks of an earlier pool, `doctor` advised starting nodes that were running, or `--lost`, which was refused. Plain `recover` worked.
5. After a power cut with one server of three away, even a new group's list and close were Busy until it returned. The wardens' page says that this needs no operator.
6. A close that had failed on a silent server was undone when the warden lost its disk. The group came back as `PartlyLost`, although the guide says that it has ended all the same.
7. `warden add` took other spellings of a running warden's address, and the next restart left no leader. Repeating a finished `warden move` failed. While a late server was ahead, a new client was told to format a healthy one.

RDMA, real reboots, clients that are cut off during a change of the list, and full disks were not tried.
