# A review of the changes to restores, leases, the map and Dask

A reviewer who wrote none of these changes compared their tests with those of 325c1a76, and tried to break the new rules. All times here are simulated.

## Two losses in a train of pauses

The scene `leases/any-train` had at most one group, and never sealed a parcel. Adding each showed a loss within [the stated limit](../../docs/promises.md#what-a-lease-survives).

| The client | Lost | The cause | The fix |
|---|---|---|---|
| has three or more groups | all of them, in 29 of 100 seeds | After a pause, a renewal needs 26 CASes, one for each age that its word may have. All groups shared 52. | If a late timer proves the pause, they share 512. |
| keeps sealing and freeing | its lease, in 9 of 300 seeds | A free spent a whole run on its finish, with no renewal. | A finish that follows a pause goes along with a renewal. |

`leases/train-with-groups` then passed 150 seeds, and `leases/train-with-seals` 400.

Both first tries failed. Giving the groups the room of a repeated renewal changed nothing, because a pause makes any link seem narrow. So a member now judges its link by the last READ that met no pause.
A renewal *before* the finish raised the losses to 17 of 400, since the finish then wasted the next run.

## What held

- **Late WRITEs.** Reading found no way for one to outlast a lease or a format, on TCP or RDMA. The review ran nothing on RDMA.
- **Restores.** Every answer follows a look at the hypervisor's word. But an ARM guest with an unlisted firmware passed for bare metal, and now counts as a guest unless it offers KVM.
- **A deleted region** survived a restart that raced its node's end, in eight runs with real processes. Four of those had `kernel.shm_rmid_forced=1`.
- **A member in doubt** gave no wrong answer that reading could find.
- **Strained watchers** had a dead client's pages back after 6.9 s at most, or 8.4 s if it died 2 s after another. The promise is 9 s. No run reached their wait of 8 s.
- **[The proof](../340-a-guess-extends-no-channel.md#what-no-protocol-can-do)** had overlooked a client that dials in every run, and watchers that wait for longer than a lease. It now states both premises.

## The tests that were changed

- The 39 planted bugs that went with the witnesses had lost their subject. Of the 191 that had moved beside their code by then, none changes the product.
- Four of the five faked restores accepted any error, which old memory can give too. They now demand that the server is unreachable.
- Thirteen scripts of the suite `restores` show only how clients treat a node that has stopped. Only tests with real nodes show that it does stop.
- The map's scenes no longer froze a formatter under its successor, and one planted bug had gone although its rule had stayed. The review missed a second, `second-add-formats-again`, whose rule had gone by mistake. Seed 416 of `operators` showed that.
- Dask's tests no longer lost a lease, and one allowed nearly all of a killed worker's files to be read again.

## What is still open

512 CASes are enough for 19 groups, and a narrow link gets 64, which is enough for two. A client with more loses them in a train whose runs are shorter than a round trip.
A renewal that need not know the word's age would end that. The test is in [`seeds.py`](../../testing/known-issues/seeds.py).

A later reader raised three doubts, none of which has been run.

- The room for guesses is also capped by the length of a turn. After two slow turns, fewer than 19 groups may fit.
- At a round trip of 0.3 to 0.5 s, a commit now needs four undisturbed renewals after a pause, where it needed two. Short pauses every 2 s could then put commits off for as long as they last.
- The unit test of urgent acknowledgements has a slow link, but no pause.
