# A review of the fixes to the refill policy and the leases

An independent reviewer read these fixes and attacked them in the simulator. No real processes were used.
The 55 seeds that had failed before the fixes all pass, and so do 96 fresh seeds of `crowds`.

## The fixes

| Fix | What was tried | Verdict |
|---|---|---|
| [Waiting grabs beside flushes](../bug-flushes-starve-a-waiting-grab.md) | 60 mixes of distance, threads, deadlines and flushes in a free pool. A suspect server's reserve in the pause was only read. | It caused [a new bug](../bug-flush-threw-a-refill-back.md), which is fixed. |
| [Seldom and distant callers](../bug-seldom-and-distant-callers-starve.md) | 208 mixes of gaps from 0.1 to 4.8 s, rivals, deadlines, distance and bursts, each for 15 s. | Two starved, with gaps of 0.4 and 0.6 s. That is fixed. |
| [The last page](../bug-idle-client-keeps-the-last-page.md) | Reading. | A page that is kept for 5 s has been claimed, so it is not late. Its client publishes that it has a spare page, so others are told Busy and not Empty. |
| [A slower server](../bug-slower-server-not-in-reserve.md) | Its unit test, without the fix. | The test fails without the fix. |
| Returns behind other pages, stopped waiters, single returns, the waiter that never was | Reading, and the seeds. | Nothing was found. |
| [Calls](../bug-calls-hold-renewals-back.md) and [reclaims](../bug-reclaims-on-a-narrow-link.md) on narrow links | Reading: whether a driver waits for the window without renewing, and whether a turn can be held by a task that is not polled. | Nothing was found. |
| [Restarts beside a distant client](../bug-restarts-evict-a-distant-client.md) | Dead clients at five distances, with watchers of three lifetimes. | It caused [a new bug](../bug-brief-watchers-and-a-distant-holder.md), which is fixed. |
| [A stuck listener](../bug-stuck-listener-evicts-clients.md), [resting reclaims](../bug-reclaims-wait-behind-resting-ones.md), [spare segments](../bug-crashes-fill-the-ledger-space.md) | Reading: a paused node, borrowed and evicted seats, and a release that lands late. | Nothing was found. |

A caller that never waits, and that flushes straight after each refusal, was not tried. Each of its flushes forbids the take that its grab began, so it can be expected to get no page.

## The changed tests

| Test | Verdict |
|---|---|
| The checker's rule for the pause | It follows the promise. It no longer excuses a refusal, and it bounds the pages that are kept. |
| `confirmed_return_during_a_take`, `nothing_is_taken_in_the_pause_after_a_confirmed_return` | The old ones had a waiting grab, which must now be served. Both planted bugs of the script are still caught. |
| `old_finding` | A client that is refused one page now goes on looking, so it would have no old finding. With two pages, `empty-never-expires` is still caught. |
| `behind_stopped_waiters`, `behind_a_slow_list`, `finder_behind_dead_waiters` | They are stricter. |
| The planted bug `stopped-waiter-not-skipped` | It is caught in its new suite. |
| The rule `no-list-in-the-pause` | Its code is gone, and `pause-keeps-a-place` tests what replaced it. |
| `starved_node.rs`, `overload.rs` | The first keeps all its old demands. Their margins are 5 s and 3 s. |
| `lone_witness`, `restored_from_snapshot` | The first still demands the poisoning in the same time. The second is exempt only from a new rule. |
