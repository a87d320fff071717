# A check of commit 688eb8f by its history

An independent tester repeated [the check of ea04bdd](history-check-of-ea04bdd.md) against [the same list of promises](promise-list.md), without reading the implementation.
**No run lost, doubled or corrupted a page or a parcel, but the check was not clean.** Two known issues still break time bounds, and one read was refused because of a documented change.

The checker was unchanged. It recorded 936,919 calls in 29 runs, and caught all 24 forgeries with seed 771499. The runs shared eight cores with the probes, and the longest stall of the machine lasted 0.15 s.
Some page had an excuse for lateness in 28% to 92% of a run, and only 113 events were judged for starvation. So these runs say more about data and answers than about time bounds.

## Every run

| Scenario | Clean seeds | Other seeds |
|---|---|---|
| transfers | 771102, 771206 | |
| parcels | 771105, 771302 | 771308: 1 `unserved` |
| storm | 771101, 771205, 771502 | |
| joins | 771106, 771202, 771501 | |
| keep-times | 771108, 771204, 771303 | |
| wipes | 771104, 771208, 771301 | |
| operator | 771107, 771201, 771305 | |
| scarce | 771103, 771306 | |
| drought | 771207, 771304 | |
| waiters | 771203, 771307 | |
| Machines and region files are restored under load | 771401, 771403, and 771402 with lopsided distances | |

None of these runs was repeated. In run 771308, all three nodes were killed, and server 0 came back over 5 s before the others. Meanwhile `group end` ended a group there.
A read of one of that group's parcels, which lay on server 0 alone, then got `Unreachable` at its deadline of 3 s. Once the other nodes were back, reads got `Gone`.
That fits the changelog, which says that a restarted node cannot make a parcel seem gone until it has caught up. The answer was not wrong, but it falls short of L8 and S1 as the list has them.
The cause was read from the record, and was not confirmed in a set scene.

## The probes

| Probes | Result |
|---|---|
| A distant member beside a server that keeps restarting, pausing or resetting, which lost a parcel at ea04bdd | The parcels were kept in all seven variations, and in a control without faults. The first variation still loses its parcel on ea04bdd. |
| 26 set scenes with a restored, removed or re-added server | All hold. Each restore took a second or more. |
| `connect` beside one distant server | **It took 4.7 s at a round trip of 0.5 s, which breaks P10** and is a known issue. At 0.3 s, and without a delay, it met the probe's limit of 3 s. |
| 123 of the 132 cases of older defects | 117 hold, 3 fail, and 3 skipped themselves because they speak an older wire. Those are the attacks with a retired key. |

The three cases that fail have these causes.

- **`restarts-put-a-reclaim-off` breaks B3**, and is a known issue. A dead client still had its 1,024 pages after 30 s of restarts. A second run, which went on watching, failed alike and saw them back 0.7 s after the restarts had ended.
- `reference-of-another-pool` gets `Unreachable` where it expects `Gone`, as the changelog says.
- `unset-limit-comes-back` stops in its setup, because `limit --unset` now exits with 1 if only one server has stored the change, as the changelog says. A copy that expects this exit holds. Nobody else has reviewed that copy.

## What was not tried

The nine older cases that need Python, RDMA or btrfs, the engines, the tests of the known issues, restores of under a second, several machines, and Tidewell's full size.
The rows that the list marks as not judged were tried only as far as the older cases reach them.
