# 480. A cold grab claims its own batch

## The problem

With four servers on the stand-in, a cold grab took 225 to 305 us, and still 107 to 185 once pages were handed over at the claim. Its two round trips take 3 us each.
The rest is two wake-ups and the background thread's cold code. The target is a median of 12 us, and a p99 of 25.

## The decision

A worker runs an [errand](../docs/protocol.md#an-errand). **The target is missed, by a factor of two in the median and more in the tail.**

`STAND_IN_PREFAULT=1 scripts/stand-in keelring-lab cold-grab --rdma --grabs 2000`, three times in turn, on three cores of a virtual machine with a load of about 90:

| us | Best | Median | p99 |
|---|---|---|---|
| The background thread takes | 45, 79, 49 | 118, 185, 107 | 334, 1,615, 238 |
| Errands | 5.6, 6.2, 7.0 | 24, 28, 26 | 86, 78, 154 |

In the errands' runs only half of the grabs were cold, and only those count. The rest of a batch reached the reserve after the benchmark had emptied it. The benchmark now waits for that, and has not been run again.

Most of what is left is probably one system call. The worker wakes the background thread, which moves the rest of the batch to the reserve. In a C program of ten lines, writing to
an eventfd whose reader has slept for 1 ms cost the *writer* 10 to 14 us on that machine, with a p99 of 44 or more. We had guessed 3, and so make the call while the claim is on its way.
With a rest of 200 us in place of 1 ms, an errand's median was 13 us. No profile has confirmed the cause.

On TCP nothing changes, since it has no work channels. A cold grab there takes 2.1 round trips on average, and 289 us. The tenth is other work that was under way.

## The options

| Question | Chosen | Rejected |
|---|---|---|
| When may a worker claim? | Only while its driver sleeps. The ledger then stands still, so the next vacant positions need no reserving, and no commit is in flight at the adoption. | At any time. The worker's claims and the seat's own look alike, so every undo and commit would have to know of both. |
| What becomes of a cancelled claim? | The driver undoes it blindly at each renewal, until the worker is back. | One undo: the worker may post afterwards, which the model shows. Taking the batch: that breaks the pause after a confirmed return. |
| Where does the ticket come from? | Each claim draws the next. An unused ticket goes to the driver. Its batch stays FULL, so sweeps find it. | A draw in every errand. The bare verbs took 10.4 us that way, against 6.8. |
| Who has a queue pair for this? | A client that has had a cold grab in the last 30 s, so the first is slow. | Every client, which doubles an idle fleet's queue pairs. |
| And under a limit? | No errands. | A share of the allowance for each kit. It was not built. |
| How is the background thread woken? | By its eventfd. | By a timer that the worker sets. That cost the caller 10 us too. |

The next design to try wakes nobody. Other workers would pop the rest of the batch from the kit, and the driver would adopt it at its next tick. That leaves a claim unchecked against a restore for up to 450 ms.

## What the tests found

- A close could begin between a worker's check and its confirmation, so that a grab succeeded after the close. The confirmation now looks again.
- A worker's page could get a position beyond the last row that a reader of the ledger accepts, so that the ledger was corrupt. That needs a client within 64 pages of holding a whole server, and a deep ring. One of 300 storms had that.
- We had a rule that gave the rest of a batch back if a confirmed return had begun. It was needless: the worker checks for such a return after its claim has won.
- Reading the hand-over for this work showed that a seat's own second claim on a slot, when in doubt, was undone as if it were the first.

The simulator's scenes are `storms/errands`, `storms/errand-steps` and `grabs/errand-offers`. Loom checks the shared word, and [Spin](../testing/models/errands.pml) the handshake.
The RDMA work channel has been run only without faults.
