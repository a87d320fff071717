# A million seeds

    scripts/campaign 1000000 --first-seed 1100000000

The commit was 35f86110. **The two fixes below came after it, and no campaign has run on them.** `keelring-lab sim --suite SCENE --trace SEED` replays a seed at that commit.

All 1,000,088 seeds ran, in 31,178 core-seconds and 40 minutes on 16 shared cores. **150 failed.** Of those, 117 match a failure that [690](../690-a-million-seeds.md) has traced, by scene and message. The other 33 are below. We read at least one trace for each row but that of `homes/return`.

Earlier commits had 200,085 seeds with 42 failures, about 260,000 in a run that we stopped, 116,279 with 15, and 39,027 of the newer scenes with 4.
In one of those, `homes/storms` 1000000532 at a6199805, four of a client's servers failed within one grab of 0.3 s, which got `Busy` beside a free page. We changed nothing for that.

## Bugs of the product

| Scene | Seeds | What happened | State |
|---|---|---|---|
| `operators` | 1100004327, 1100007126 | Two operators added one node. The answer to the second one's reservation had a map in which the first had finished. So no later map warned it, and it formatted the new member by force, under a client. | Fixed: an addition that finds its server listed there decides afresh. `operators/overtaken-addition` shows it. |
| `parcels` | 1100021501 | A member took a seat after its last call, and was cut off from that server. The leader could not see its other seat, and took it for dead. The member relied on that other seat and never called, so its group ended under it. | Fixed: a member calls once whenever a further seat fails. `groups/later-seat-is-lost` shows it. Calling for as long as any seat fails would have made a whole fleet call through each outage. |
| `hazards` | 1100006076 | The leader read the seats between a join's two steps, while the holder word still named a dead member. That member counted as back for one tick, so its group's keep time began again. | A known issue, which `groups/joiner-in-a-dead-seat` shows. |
| `moves/medley` | 1100006293, 1100013997 | After old disks, the wardens restarted once more before they had read every server. A group that was made in between, and had sealed nothing, then ended with the old ones. | Open. It costs no parcel, and is [630](../630-a-close-outlasts-the-wardens-disks.md#the-costs)'s cost for one restart longer. |
| `homes/comeback` | 1100002284, 1100003244 | Beside a slow home, a client reached a returning server only after 1.1 to 1.4 s. | The known issue of a slow home. |
| `homes/return` | 1100000018 and others | A client took over 16 seats after a cut. | The known issue of [690](../690-a-million-seeds.md#what-is-still-open), whose cause is not traced. |

## Faults of the simulator

We changed none of these checkers or scripts, so a later campaign will meet them again.

| Scene | Seeds | What happened |
|---|---|---|
| `hazards`, `parcels`, `parcels/errands` | The other seeds with `late_reclaim` | A dead member's last seat was on a silent server, so it counted as present. The promises allow that, and the checker does not. For two of the seeds we inferred that from the missing tick. |
| `parcels` | 1100009688, 1100016198 | A seal had failed under 4 ms before the `Empty`. The checker dates the return of its pages from the start of the seal. |
| `operations/deep-ring` | 1100002808 | An evicted client woke from a pause of 2 s, and got pages from an unfenced seat 31 us later. The checker's 1.5 s ignore the pause. No page had two holders. |
| `garbage` | 1100007654, 1100028521 | Corruption outside the checksums gave a client one page twice. The simulated worker keeps one handle for each id, and so returned that handle twice. |
| `moves/medley` | 1100003890 | The wardens restarted beside an unfinished format. The oracle excuses the warning only beside a blank header. |
| `moves/lost-rack` | 1100000013 | The play's ending waits for blank servers, but not for unfinished formats. |
| `groups/discarded-guest` | 1100000612, 1100000788 | The leader had a seat when the script ran a repair. |
| `groups/loss-beside-a-silent-server` | 1100000037 | The server was back before the list that should have failed. |
| `groups/rejoin-unseen` | 1100000071, 1100001019 | A member died in an outage, and counted as absent only 6 s later, when its last seat was fenced. In the seed that we read, the script's limit was under a second short. |
| `groups` | 1100115256 | The leader recorded a format whose command had not ended. Clients joined, and the script's repeats of that command were refused. |
| `grabs/wanted-leftovers` | 1100000684, 1100001002 | The script asks for an errand during a renewal. |


## The campaign's own tables

"Traced" is as of the start of the run.

| Suite | Seeds | Failed | Seconds |
|---|---|---|---|
| `groups` | 225,195 | 22 | 7,924 |
| `storms` | 105,913 | 0 | 3,765 |
| `moves` | 101,048 | 38 | 9,915 |
| `parcels` | 57,969 | 7 | 5,530 |
| `homes` | 47,642 | 35 | 10,090 |
| `pairs` | 43,943 | 7 | 1,006 |
| `pools` | 35,000 | 0 | 1,872 |
| `operations` | 31,000 | 1 | 2,586 |
| `delays` | 30,000 | 0 | 888 |
| `distances` | 30,000 | 0 | 610 |
| `garbage` | 30,000 | 2 | 265 |
| `operators` | 25,538 | 2 | 536 |
| `hazards` | 25,000 | 4 | 2,341 |
| `reboots` | 25,000 | 0 | 360 |
| `removals` | 25,000 | 0 | 286 |
| `transfers` | 25,000 | 0 | 513 |
| `preemptions` | 20,000 | 0 | 670 |
| `foundings` | 15,164 | 0 | 113 |
| `zeros` | 12,849 | 0 | 84 |
| `stores` | 12,000 | 0 | 431 |
| `grabs` | 11,495 | 4 | 340 |
| `leases` | 10,730 | 0 | 2,599 |
| `last-pages` | 10,000 | 28 | 341 |
| `restores` | 10,000 | 0 | 59 |
| `handovers` | 7,100 | 0 | 207 |
| `corners` | 6,720 | 0 | 76 |
| `additions` | 5,000 | 0 | 9 |
| `coincidences` | 4,000 | 0 | 144 |
| `turns` | 3,307 | 0 | 1,241 |
| `fleets` | 2,796 | 0 | 1,563 |
| `hiccups` | 2,500 | 0 | 97 |
| `links` | 1,969 | 0 | 437 |
| `crash-points` | 1,000 | 0 | 10 |
| `ordeals` | 150 | 0 | 183 |
| `crowds` | 60 | 0 | 581 |

| Scene | Failure | Traced | Seeds |
|---|---|---|---|
| `garbage` | `panic` | no | 1100007654, 1100028521 |
| `grabs` | `hung` | yes | 2, such as 1100002705 |
| `grabs/wanted-leftovers` | `hung` | no | 1100000684, 1100001002 |
| `groups` | `stuck` | no | 1100115256 |
| `groups/close-long-after` | `hung` | yes | 5, such as 1100000011 |
| `groups/discarded-guest` | `panic` | no | 1100000612, 1100000788 |
| `groups/far-searchers-in-a-crowd` | `late_reclaim` | yes | 7, such as 1100000021 |
| `groups/loss-beside-a-silent-server` | `guessed` | no | 1100000037 |
| `groups/outgrown` | `guessed` | yes | 4, such as 1100000063 |
| `groups/rejoin-unseen` | `late_reclaim` | no | 1100000071, 1100001019 |
| `hazards` | `late_reclaim` | no | 1100004588, 1100006076, 1100011096, 1100017479 |
| `homes/comeback` | `late_return` | no | 1100002284, 1100003244 |
| `homes/early-return` | `stuck` | yes | 10, such as 1100000067 |
| `homes/hidden-pages` | `stuck` | yes | 1, such as 1100000084 |
| `homes/return` | `stuck` | no | 1100000018, 1100000073, 1100000075 |
| `homes/silence` | `stuck` | yes | 6, such as 1100000070 |
| `homes/troubled-warden` | `stuck` | yes | 13, such as 1100000001 |
| `last-pages` | `hung` | yes | 28, such as 1100000232 |
| `moves/leader-sleeps-in-a-copy` | `hung` | yes | 32, such as 1100000006 |
| `moves/lost-rack` | `hung` | no | 1100000013 |
| `moves/medley` | `parcel_gone` | no | 1100003890, 1100006293, 1100013997 |
| `moves/returning-server` | `late_repair` | yes | 2, such as 1100000388 |
| `operations/deep-ring` | `double_hold` | no | 1100002808 |
| `operators` | `evicted` | no | 1100004327, 1100007126 |
| `pairs/stray-copy` | `late_reclaim` | yes | 7, such as 1100000002 |
| `parcels` | `false_empty` | no | 1100009688, 1100016198 |
| `parcels` | `late_reclaim` | no | 1100010037, 1100018576, 1100033978 |
| `parcels` | `parcel_gone` | no | 1100021501 |
| `parcels/errands` | `late_reclaim` | no | 1100002240 |
