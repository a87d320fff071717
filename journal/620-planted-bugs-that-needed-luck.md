# Planted bugs that needed luck

## The problem

Nearly every change of the protocol shifts the simulator's random choices. A pin that no longer catches its bug costs only a search.
But a bug that one seed in a hundred catches will sooner or later survive a scene of eighty seeds, as `wide-link-soon-crawls` did.

To find the next ones, we counted the seeds that catch each bug whose pin was high or had often moved:

    KEELRING_PLANTED=bug target/ci/keelring-lab sim --suite SCENE --json

That works only for bugs that lie beside their code. We twice took an edit's count of zero for a survivor. The counts are from two neighbouring builds.

## The options

- **More seeds.** At one in 300, a bug survives 300 seeds in 37% of all builds, and it takes 1,400 to bring that to 1%. Every run of the tests would pay for those.
- **A script or a unit test for the rule.** We chose this. The scripts in `corners/late.rs` have eight short seeds each. The old scenes run as before.

| Bug | Seeds that caught it | Now |
|---|---|---|
| `wide-link-soon-crawls` | about 1 in 100 | a unit test |
| `vacancy-beyond-the-last-row` | 1 of 300 | a unit test |
| `transfer-outlives-lease` | 3 of 1,501 | a unit test that existed |
| `behind-counts` | 16 of 4,000 | a script of `corners` that existed |
| `body-read-once` | 1 of 100 | another of those |
| `no-lease-check` | 1 of 300 | 5 of 8 |
| `no-quarantine` | 1 of 300 | 8 of 8 |
| `outage-counts` | 3 of 300 | 8 of 8 |
| `suspicion-evicts` | 1 of 100 | 8 of 8 |
| `slow-cleaner` | 11 of 4,000 | 8 of 8 |
| `flush-hides-loss` | 2 of 100 | 8 of 8 |
| `stale-return-accepted` | 3 of 100 | 8 of 8 |
| `adopter-taken-for-self` | 4 of 1,000 | 8 of 8 |
| `moved-part-is-gone` | 1 of 64 | 8 of 8 |
| `no-wait-after-restart` | not counted; pinned to seed 401 | 8 of 8 |
| `seal-while-closing` | not counted; pinned to seed 589 | 8 of 8 |

A low count does no harm where the seeds enumerate the places of a fault, as in `storms/errand-steps`: some seed always has the place.

## Three that later changes hid

- **`one-copy-is-confirmed-as-two`.** A seal now also asks both roots' servers for the map, and that fails if one is lost. So the rule has two guards, and the bug turns both off.
  No test shows any longer that the first guard, in `pair_on`, is needed by itself.
- **`both-twins-move-at-once`.** `drain 0,1` waits for the first drain's command before it gives the second, and by then the first twins had moved. `pairs/simultaneous-drains` gives both at once, and catches it on 7 of 8 seeds.
- **`late-attendance-counts`.** In `groups/late-leave`, a repeated join now followed the late departure and undid it. A unit test has the rule.

## Wrong guesses

- An outage of 100 s seemed the surest way to catch `outage-counts`. It caught nothing, since a detector forgets what it saw a minute ago. One of 10 s does.
- A pause just after a take's commit did not catch `no-lease-check`. The script now watches the lease word, while a worker keeps grabbing.
