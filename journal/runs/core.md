# An independent test of the core at b976c560

An independent tester read the code behind promises 1 to 5, and tried to break the fixes that came after commit 216e394.
Every run used the unchanged command and C library over TCP, with each node, warden and relay as a process of its own, on four cores. RDMA was not tried.

No run gave a page two holders or lost a page. Five cases broke a promise, and each of those was repeated and had a control.

## What was found

| Finding | How it shows | Cause | Control |
|---|---|---|---|
| **A near caller starves behind a client that is 15 to 40 ms away.** This is new since 216e394. | In an exhausted pool of one server, a holder returns one batch every 0.4 s, and the distant client keeps asking. The near caller got no page for 9 to 30 s, in 10 runs of 10. | `WaitList::view` counts a running distant waiter as ahead of every near client, even after it has been served. It takes each batch before that is overdue. | The longest wait was 0.6 s with a rival under 11 ms away, at 216e394, and in a build without that rule. |
| **A holder reads old contents after a restore of any length.** | A holder with 12 or more `channels` overwrites a page. The machine stops for 2 s while 48 threads write other pages, and is restored with its RAM to just before that write. The holder resumed and read the old bytes, in 8 runs of 9. | A new list replaces the completed serial in its place. The writes that hang take all 32 places and then fail, so nothing is left to check. | With the default channels, or without the other writers, the holder got `LeaseLost`. |
| **A grab gets `Empty` while free pages lie in a distant client's reserve.** | Pages lie in the ring for 2 s, and a client that is 150 ms away then fetches them and does not use them. A near client got `Empty` in every round, and in some rounds at 100 ms. 216e394 does the same. | The renewal straight after a take publishes the `has_spare` of the plan before that take. | It did not show up to 75 ms, nor in a build that sets `has_spare` after a take. |
| **One caller that is 250 ms away starves behind one client that is 20 to 30 ms away.** | In the same exhausted pool it waited for 5 to 30 s, in 5 runs of 6. 216e394 does the same. | By reading, only clients under 14 ms away yield to a distant waiter. | With the rival at up to 5 ms, the longest wait was 3.2 s. |
| **An idle client on a narrow link loses its first lease,** before it has a page. | Beside a near warden, it happened at 125 kbit/s with one server, and at 1 Mbit/s with eight. | The first scan of 32 KiB is sent whole to each server. The simulator's script starts its warden only after that. | It did not happen at 160 kbit/s, with seven servers, or with 256 seats. |

## The fixes

| Fix | What was done | Verdict |
|---|---|---|
| [Tallies](../bug-short-lived-watchers-reclaim-nothing.md) and [the relay word](../bug-brief-watchers-and-a-distant-holder.md) | They were run with watchers that lived for 0.2 to 2 s and then closed or died, and with dead holders up to 300 ms away. | They hold. The pages were back within 6.4 s, and a holder that kept pausing kept its lease. |
| [Slow admission](../bug-slow-admission-evicts.md) | It was only read. | Nothing was found. The absences of several clients are added up, so a large fleet in a crash loop may put a reclaim off for longer than the documents say. |
| [Narrow links](../bug-very-narrow-links.md) | They were run at 125 to 1,000 kbit/s with grabs, returns, transfers and reclaims. | The fix holds at 1 Mbit/s with up to seven servers. The fifth finding breaks it at a client's start. |
| [The distant warden](../bug-distant-warden-reclaims-late.md) | Closes of 1 GiB were run from 8 to 130 ms away, reclaims of 1 GiB from 10 and 20 ms, and 40 deaths after a stall, jitter or a longer route. | It holds. Every page came back, and every reclaim was on time. |
| [Distant and seldom callers](../bug-seldom-and-distant-callers-starve.md) | They were run with many distances and rates of return. | Seldom callers were served. The rule for distant callers causes the first finding, and does not cover the fourth. |
| [Floods](../bug-idle-clients-kept-a-flood.md), [pauses](../bug-pause-looked-like-a-seldom-caller.md), [long sweeps](../bug-crowd-read-the-whole-ring.md) and [the far server](../bug-grab-waited-for-the-far-server.md) | They were read, and ran only as part of the general load. | Nothing was found. |
| [Age marks](../bug-restored-server-answered.md) | A server was restored behind a frozen holder in pools of two to four, also with one witness paused. Outages were ended while another server was silent. | They hold. No newcomer got a page, and free pages came within 0.9 s of an outage's end. |
| [Write serials](../bug-restored-server-answered.md) | About 320,000 transfers ran with short deadlines, stalled and reset channels, pauses and restarts. Restores were run too. | No server was poisoned by mistake, no read was wrong, and no buffer was touched after a failure. The second finding breaks the fix. |
| [Ledger space without the keep-alive](../bug-crashes-fill-the-ledger-space.md) and [the majority for catching up](../bug-one-server-vouched-alone.md) | They were only read. | Nothing was found. |

Eight runs of the check by history judged 4.5 million events. Three had no warden, one had 64 lanes, and one had the plain ring.
Their only complaint was that `connect` took 3.3 s from 300 ms away, where the check allows 3 s. The age marks add two round trips to it.

## Tests that were changed

These were read, and not run.

| Test | Verdict |
|---|---|
| The outsider's `is_stocked` | It is less strict. After an outage, a dead client's pages count as taken for 9 s more, so fewer refusals are judged. The old rule was wrong, since no page comes back during an outage, and the new one is that of `late_reclaim`. It would be enough to stop the clock, as the simulator now does. |
| The simulator's starvation checker | It is stricter, since it sees seldom callers. It rightly no longer counts a preempted worker as asking. |
| `wipe_those_left_behind` | No check is weaker, but the storms no longer go on with a server of an earlier founding after such a format. The condition is narrow. |
| The excuses for rollbacks | They are stricter, since they end with the next format. An attempt to poison is excused for good, but a new check of the format word makes up for that. |
| `restored_machines.py` | Its two cases became one case of what is still open. The old case of the frozen holder passes here. The case of the old list has no successor on real processes. |
| `starving.py` | It has eight distant callers in place of three, and judges by the promise's own condition. The case of three is left to the simulator. |
| `suspicion-forgotten`, `distant-waiter-skipped` and `finder-skips-nobody` | Each is weaker. It now shows only that a test fails when two rules are lost together, and no longer that the first rule has a test of its own. |
| The other planted bugs of this part | They only follow code that has moved. |
| `tests/tuning.rs` | The tests of a dry ring judge seed 1 again, which is stricter. The limit of 52 round trips now leaves out the age marks, which have a limit of 22. That is a recorded cost. |

## What was done about those tests

The clock of `is_stocked` now only stands still in an outage. Each of the three planted bugs removes one rule again, and has a test of its own: `suspect_in_brief_sessions`, `finder_at_a_ring_that_shows_nothing`, and a test of the policy.
The old list has successors in `crates/cli/tests/commands/restored.rs` and in `restored_machines.py`.
The simulator's `long_queue` failed once because a client that was cut off took places in the node's queue, which made that queue 11 s longer. A request that never arrives now takes no place.
