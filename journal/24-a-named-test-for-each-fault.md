# Each feared fault has a named test that proves that the fault struck

**Status:** adopted, in `1e96bd8`. [Decision 78](78-faults-that-leave-a-process-running.md) adds more faults, and some of the tests below have been renamed.

## The problem

The simulator tries millions of schedules, but has no threads, sockets, signals or
scheduler. And a storm of random faults that passes does not say which of them really happened. So
each failure that we fear has a test with real processes, which also shows that its fault struck.

## The options

Both were built, but their merits were compared only on paper.

| Option | What it gives | What it lacks | Used for |
|---|---|---|---|
| A workload with faults | load, and the checker | It strikes whoever comes to a step first, and cannot say what that left behind. | faults in large fleets |
| A script | It stops one client at one verb, and can then look at the server. | load | everything else |

## The choice

We use both.

    cargo test -p keelring-lab --test faults --test storm

| [Scenario](../testing/lab/tests/faults) | What must hold | How we know that it struck |
|---|---|---|
| `one_head_counter` | Batches serve a load that a page a slot cannot. | The plain ring's atomics sit at the cap. |
| `stalled_claimer` | Another client goes round the ring twice within 2 s. A paused claimer keeps everything. | Its owner tag is in the slot before and after. |
| `nearly_empty` | No wedge, each page to one grabber, Empty for the rest. | Grabs were refused. |
| `half_the_fleet`, `whole_fleet` | Every victim's pages are back in time. | Each is seen in a survivor's hands. |
| `adopter_dies` | The same, when the reclaimer dies at each of five steps. | The seat's state, and the slots' owner tags. |
| `late_writer` | It is told, and with the keep-alive it harms nobody. | Without it, the same write does land. |
| `long_outage` | After 30 s, all holders have their pages and contents. | Every call is refused meanwhile. |
| `server_restarts` | Intact, it carries on. Blank, copied or rolled back, it is refused. | New generations, or the reason given. |
| `spoiled_books` | Reported, and mended by `audit --repair`. | The slots that fail are the sleeper's. |
| [`storm`](../testing/lab/tests/storm.rs) | None of the ten violations. | Every kind struck, and all ten were checked. |

They take 105 s on 32 cores, and 193 s under `taskset -c 0,1`.

## Wrong guesses

These things were wrong with the tests themselves.

- Finding 5's fix was not enough beside the storm: 11.7 s, of which 2.5 s went on starting the process.
  No test can meet a deadline next to a storm that outranks it, so the storm is now a program of its own,
  and runs alone. No limit or workload was changed.
- On full cores, restarting a node took the benchmark up to 19 s and the probe never ran dry, so two
  violations went unchecked. Servers now start at their priority, and the probe has one. That is what
  exposed finding 4.
- The final drain could end before it had heard Empty, which left `false_empty` unchecked. It now waits.
- The first scripts expected an exact number of claimed slots. A give may claim more or fewer, since a
  reserve can have a batch left over and a small ring limits the gives of one commit.
- A large late write could lose its race with the news of the lost lease, and never land. The rig now
  holds that news back until the write has ended, which is the worst case.

[The review](runs/changed-tests.md) has a second opinion on each of these, and says why the storm's
`return_s_max` is 1.3 to 1.8 s on 2 full cores.

## What they found

All on a shared machine, with a load average of 100 to 300.

1. **A late write said that it had worked.** Without the keep-alive, a client that froze inside a write
   woke, overwrote the next holder's pages, and returned `Ok`. The overwriting is a documented limit,
   but the `Ok` broke promise 1. A read already checked the lease again afterwards. Now a write does.
2. **Pages lay unheld for 6 s while a probe went hungry** (storm, 2 cores: 482 `late_return`). They were
   probably skipped batches: a client swept only when it saw every lane empty, which 64 givers seldom allow.
   It has not come back since 8f72ce9, in which a taker whose tickets are all blank sweeps too.
3. **Three clients were evicted after a restart.** Background threads had been given a higher priority,
   and on two full cores a thread without one then made almost no progress. The node's door was such a
   thread. The three had not been served 2.6 s after the restart, and then paused for 2 s, while those
   that had been let in were counting against their leases. The door now has the priority of the node's workers.
4. **Two dead seats on one server stayed full for over 11 s.** The warden had been left behind too. It gets
   the first chance to reclaim, and a starved reclaimer can renew a seat just often enough to keep it. That
   cause is inferred, not observed: the history does not say who reclaims. The warden now has the priority.
   A slow reclaimer can still hold up a seat for as long as it keeps renewing.
5. **One newcomer took 10.4 s to recover 24 clients**, beside a storm on the same 2 cores. It reclaimed two
   seats at a time, each a chain of round trips. A client now reclaims up to eight when few others are
   running. With `pool.latency_us=20000` the last page came after 8.7 and 8.9 s before, and 7.1 and 7.3 s
   after.

## The storm on two cores

At 8634ea7, `workloads/storm.toml` passed on 32 cores, but **failed on two** (`taskset`). These are our
first runs, each on its own pair of cores; the second and third rows ran side by side, and so did the last four.

| Code | Failed | With |
|---|---|---|
| 8634ea7, as a test | 1 of 1 | `late_return`: one page was nobody's for 2.2 s |
| 8634ea7 | 5 of 6 | `late_return`, 2.0 to 2.5 s |
| dc89040 | 1 of 4 | `late_return`, 2.7 s |
| No crowd below 129 clients | 3 of 4 | `late_reclaim`; `guessed`; `late_return` |
| Every rival sweeps, and leaves no skipped batch to others | 2 of 4 | `late_return` |
| Runs of 64 pages, and shedding even while taking | 1 of 4 | `late_return` and `guessed` |
| The first and third of these together | 2 of 4 | `late_return` |

None of the variants cured it, and none is kept. They were all guesses. [Tracing the late pages](29-keep-pages-where-they-will-be-used.md) found
the causes, and that of `guessed`. The one `late_reclaim` has not come back, and we did not trace it.
