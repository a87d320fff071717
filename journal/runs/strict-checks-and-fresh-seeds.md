# Checks that were made strict again, and 200,258 fresh seeds

## The seeds

`scripts/campaign 200000 --first-seed 41000000` ran on dfcfb409, and 17 seeds failed.

| Scene | Seed | What the trace shows |
|---|---|---|
| `leases/train-of-a-waiter` | 41000002 and seven more | Short pauses cost a waiter its lease. |
| `moves/medley` | 41000033 | [A false `PartlyLost`](../bug-cold-start-reports-an-unused-servers-loss.md). |
| `groups/discarded-guest` | 41000088 | A repair rightly refuses, since the leader's porter has just taken a seat. The script demands success. |
| `pairs/stray-copy` | 41000001 | The script looks 1 s after the leader's cut has healed, and the leader needs 0.6 s to connect. |
| `pools` | 41006762 | A restore brings back the region of an earlier founding, which is rightly refused. The simulated operator never formats it. |
| `parcels`, `parcels/annexes` | 41001713, 41000363 | A reclaim is late while two servers of three are silent. We did not establish the cause. |
| `homes/distant-comeback` | 41000853 | The symptom is that of the known issue, but from 33 ms away. |
| `groups/rejoin-unseen`, `leases/one-narrow-queue` | 41000242, 41000190 | A group ends late, and a session breaks. Neither was traced. |

## Strict again

| Check | Now |
|---|---|
| A fence after two outages | The excuse is gone, and [its bug is open](../bug-newly-distant-holder-is-evicted.md). |
| `Busy` and starvation in a large pool | A restarted node is excused only until it is stamped. |
| `groups/crowd` | A seal has 30 s again. The hour is only for the script's search for a page of one particular server. |
| `homes/early-return` | It runs 96 seeds. |
| `homes/heavy-giant`, `fleets/vast-server-with-a-steady-warden` | These bring back the load of 8 and the limit of 8 scans. |
| `homes/uneven-pauses` | This brings back the demand that no standby lends. It fails in 16 of 48 seeds, and is a known issue. |
| Simulated known issues | One that does not show fails the checks. |

`parcels/grown-groups` is the first scene with `has_grown_groups`. `groups/forgotten-close-beside-a-blank-server` reaches the wait of a first seal for the rebuilding, which a provisional map had hidden from the earlier scene.

## A second reading of three changes

| Change | Verdict |
|---|---|
| The scenes of errands avoid the driver's tick. | They were wrong to demand an offer at every instant, but nothing then tried those instants. `grabs/errand-at-a-tick` now begins an errand in each of 32 microseconds around a renewal. |
| Tests and scripts give `format` the flag `--new`. | As strict. The flag skips only the refusal to found a pool. The rewritten test refuses three files in place of two, and `stand_ins.rs` still founds a pool with `--force`. |
| `repair-returns-to-a-slow-server` is pinned to a unit test. | As strict for that bug, and the test on real nodes is unchanged. Only that test covers the rule's use in `apart.rs`, and chance can still make it miss a mistake there. |

## Still loose

| Check | Why |
|---|---|
| A watcher needs a seat, a dead member's server needs a watcher, and a client gets 1.5 s after a stall to read the map. | The promises say so. |
| A flush excuses a claim that was posted before it began. | Nothing can recall that claim. Seed 202 of `storms` fails without the excuse. |
| An operator ends a group whose unconfirmed close was forgotten, and a refused repair is tried twice. | Neither call had promised anything. |
| Plays under failing leaders allow a second keep time, and `groups/turnover` and `groups/no-seat` have steady leaders. | [Keep times stretch](../bug-failovers-stretch-a-keep-time.md). With failing leaders in half of their 64 seeds, those two plays fail 2 and 3 times. |
| `homes/shortage` allows 12 open servers, and not 10. | One of 40 seeds has 10.2. No promise names a figure. |
| The stand-in's losses end before returns are timed. The outsider waits for its wardens, and for an upgrade's 30 s. | The strict versions run in real time, and would fail by chance or by design. |
| Records of over 4,000 clients are thinned, and the test of a held WRITE discards trials. | We did not work on these. |
