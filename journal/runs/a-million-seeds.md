# A million seeds

    scripts/campaign 1000000 --first-seed 1100000000

The commit was 35f86110. `keelring-lab sim --suite SCENE --trace SEED` replays a seed at that commit.

## Bugs of the product

| Scene | Seeds | What happened | State |
|---|---|---|---|
| `operators` | 1100004327, 1100007126 | Two operators added one node. The answer to the second one's reservation had a map in which the first had finished. So no later map warned it, and it formatted the new member by force, under a client. | Fixed: an addition that finds its server listed there decides afresh. `operators/overtaken-addition` shows it. |
| `hazards` | 1100006076 | The leader read the seats between a join's two steps, while the holder word still named a dead member. That member counted as back for one tick, so its group's keep time began again. | A known issue. |
