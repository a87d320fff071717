# A million seeds

    scripts/campaign 1000000 --first-seed 1100000000

The commit was 35f86110. **The two fixes below came after it, and no campaign has run on them.** `keelring-lab sim --suite SCENE --trace SEED` replays a seed at that commit.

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
| `grabs/wanted-leftovers` | 1100000684, 1100001002 | The script asks for an errand during a renewal. |

