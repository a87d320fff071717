# What the checkers excuse

**Status:** adopted, in `testing/check`, the recorder of `testing/lab`, and `testing/outsider`. The two
checkers still share no code. [testing/lab/README.md](../testing/lab/README.md#what-is-excused) has the rules.

## The problem

A checker must not blame the allocator for a fault that the promises allow. But a review of
f0d1979 found that ours let real violations pass too. The worst
case was a client whose *workers* overslept: it counted as paused. That rule would have excused the
evictions in [the headroom decision](76-heap-headroom-for-the-background-thread.md), where starved
workers held up a background thread that was free to run.

## The changes

Each has a planted history in `testing/check/tests/planted.rs`, beside the nearest history that keeps
the promise, or a unit test beside the code.

| What passed before | The rule now | Test |
|---|---|---|
| A cut of 1 ms excused an eviction. | A cut counts like a pause: it must last over 2 s, after the lease last worked. | `a_cut_excuses_an_eviction_only_if_…` |
| Six stalls of 0.45 s, 0.4 s apart, merged into a pause of 4.7 s. | Silences add up only if under 0.1 s apart, and the gaps do not count. | `stalls_add_up_only_if_…` |
| A worker that overslept made its client "paused". | Only a frozen machine, or the background thread's own wait for a core, is a silence. | `neither_a_stalled_worker_nor_…` |
| Time blocked inside a return was recorded as a pause. | Only the kernel's count of the wait for a core is recorded. | `time_blocked_inside_a_return_…` |
| One worker's stall excused a sibling's hung grab. | Only a pause of the process does. | `only_its_own_process_…` |
| Any fault suspended every page's deadline. | A fault postpones only pages of its server that were free before its client stopped. | `a_fault_excuses_only_the_returns_…`, `…_reclaims_…` |
| A pause of 30 s excused pages for 35 s. | They are due 9 s after it began, as after a crash. | `a_long_pause_excuses_no_more_…` |
| A reclaim of 11 s that nobody waited for was left out of the maximum. | It is in the maximum, and in `reclaims_unproven`. | `a_slow_reclaim_is_in_the_maximum_…` |
| The outsider joined silences up to 1 s apart, and accepted a cause from any earlier time. | The same 0.1 s rule, and the cause must follow the lease's last use. | `only_a_recent_unbroken_silence_…` |
| One of the outsider's four idle threads oversleeping stopped every deadline's clock. | All four must oversleep. A single one still excuses a single slow call. | `one_stalled_thread_is_not_…` |

Both checkers now report what they excused. In the storm, some page has an excuse for 78% of the
time, and stalls account for none of that (one run, on 32 cores).

## How to tell that a client really could not run

| Option | Verdict |
|---|---|
| Any worker oversleeps (before) | Too lenient: workers may run at nice 19, and being busy must never cost a lease. |
| A task on the background thread measures its own sleeps | It would excuse the library's own blocking, which is what we want to catch. |
| A sentinel thread in each client | The main job already uses 31,400 of the 32,768 process ids. |
| **The kernel's `schedstat` for the background thread, and one sentinel for the machine** | Chosen. The recorder reads that file each second anyway. It says how long the wait was, but not exactly when, so we place the wait at the end of the interval. |

The last three were compared only on paper.

## Tests that changed

- One planted history had two pauses of 2 s, 0.1 s apart, as an excuse. The gap is now 0.05 s, and a
  gap of 0.2 s convicts.
- `half_the_fleet` counted measured reclaims, which used to imply that each took at most 5 s. It now
  also requires `reclaims_unproven` to be zero.

## What is still excused

The ownership table has two bytes for a page, so it does not say who claimed a page from the ring.
A client that stops therefore excuses every page that was free at that moment, though it can have
had only a few. Pages returned later are judged in full.
