# What the sixteen failing seeds were

**Status:** adopted.

Sixteen of [twelve million runs](runs/simulator.md#ten-million-seeds) failed at `a41b433`. Any change to the protocol shifts every seed, so a seed is no lasting test.
Each defect of the system below has a script in the suite `coincidences`, and a planted bug that this suite must catch.

## The system's

| Seed | Cause | Fix | Script |
|---|---|---|---|
| `storms` 107909379 | A sleeper resumed a newcomer's seat after a rollback. | [The holder word](101-a-holder-word-names-each-seats-client.md) | `sleeper_from_the_lost_time` |
| `pools` 100048390 | Silence was carried across a rollback. | The same | `silence_of_the_lost_time` |
| `storms` 101564409 | Each late return of any client counted as a server that was still letting clients in. | The slowdown ends for good at the first gap of half a second. | `stragglers` |
| `storms` 108457847 | A finding of "empty" outlived pages that were put back. | [Such findings are void](100-a-closed-window-is-a-state.md#a-stale-empty). | `empty_after_a_failed_grab` |
| `storms` 101111886 | A giver passed three occupied slots in each attempt, and backed off for 56 ms in between. | After a failed attempt, it READs ahead and moves the tail past the run. | `run_of_full_slots` |
| `storms` 102349967, 108424644 | A client that had used its share of the quarantine gave nothing. | [It only pauses](102-broken-commits-pause-a-client.md). | `link_heals_after_many_broken_commits` |

The eighth, `parcels` 100191997, concerns the end of a group. [Decision 110](110-a-group-is-its-record.md) has its fix, and `far-ender-goes-first` is its planted bug.

For the giver, a shorter back-off also cures the seed. But the time would still grow with the length of the run, which can be half of a lane. Drawing twice as many tickets in each
round trip would leave holes. Both were rejected on paper. A READ passes 2,048 slots in two round trips, and a giver that finds room never makes it.

## The simulator's own

With only these four changes on top of `a41b433`, all eight seeds pass.

| Seeds | Mistake | Change |
|---|---|---|
| `operations` 100019331, 100049029, 100071281, 100076730, 100145323 | A command had to succeed within 120 s, even while faults kept a node away for all that time. | The limit is the same, but the attempt that fails it must have met running nodes. |
| `operations` 100030270 | A reply that a client read after a pause counted as knowledge of a later change. | The client must also have posted a renewal since that change. |
| `parcels` 100208826 | A take that landed after its session broke left a page "orphaned", although its client resumed. | A resume makes the client answer for its seat's pages again, under the shorter deadlines of a running client. |
| `storms` 106731952 | The simulated operator repeated a forced format whose reply was lost, and so destroyed a pool that was in use again. | That one repeat is not forced. |

## Assertions in the ring

`Slot::may_become` now lists the transitions of a slot, and the ring asserts them on each claim and each closed hole. It also asserts that only a claimed slot is finished or undone.
That last rule would have let a forged ledger record cause a panic, so a record that names an unclaimed slot now fails to decode.
