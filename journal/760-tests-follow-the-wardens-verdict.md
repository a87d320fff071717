# The tests on real processes follow the wardens' verdict

**Status:** adopted, in `testing/harness`, `testing/lab`, `testing/check`, `testing/outsider` and the crates' tests.

## The problem

Only the wardens fence a seat now, most of them must agree, a late client pleads, and the default lease is 30 s.
Many tests rested on the opposite: a second client as the watcher, two wardens of which one is struck, a cut from one server
as the way to lose a lease, and a lease of 4 s that nobody named. Some of those would fail. Others would pass and prove
nothing, which is worse: a client that nobody watches keeps its lease through any bug.

## The choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| How a running client is cut off from the wardens | A hook for tests drops its pleas. Its connections stay. | A relay before each warden cuts all clients and Raft at once, and hides every client's end. A pause alone never tests a client that goes on writing. |
| Faults on wardens | More wardens, so that most stay at work and the deadlines still bind. | Keeping two. One of two only stands by, so each strike would have excused every reclaim for 9 s. |
| The lease of a workload | The shipped one, unless `pool.lease_s` names another. The checker reads it from the workload. | 4 s for all benchmarks. They must measure what users run. |
| A kill under a long lease | Due in 9 s. A lost machine is due after the lease and 5 s. | Widening the crash's span by 26 s. That also excuses every late return in that time. |
| The order of set-up | Wardens, then `format`, then a wait until all wardens have their roles. | |

With three wardens and one to six servers, that set-up took 0.6 to 1.0 s in twelve runs, on four busy cores.

Wrong guesses: `late_cas` looked independent of leases, but it waits for the pages of a client whose link is cut for good.
The test of a twin server cannot have a warden, because the wardens' map exposes the twin.

## Tests that name the lease of 4 s

All of `lab.faults` and `lab.bench`, the command's tests that use `spec`, the library's tests that use `small`, `logger`, `starved_node`, `late_cas`,
one test of `comebacks`, the outsider's runs and trials, the history check, the known issues and their cases, Spark's checks, `trains.py`,
`keelring-lab restart`, `keelring-lab parcels --faults`, and Python's test of a thread that keeps the GIL, which now runs on `keelring up`.
The workloads are `storm`, `strict`, `strict-servers`, `hostile`, `soak`, `lost-rack`, `whole-fleet`, `errands`, and the guest's four with faults.
`keelring up` and `LocalPool` have the default lease, and no other test on them has a silent client.

## Tests that got a warden, or more

| Test | Before | Now | Why |
|---|---|---|---|
| `late_writer`, `stalled_claimer`, two of `corrupt_state`, `half_the_fleet`, `whole_fleet` | none | 1 | A client reclaimed. |
| `stale_client`, `corrupt_state::very_late_claims_…`, `logger`, `starved_node`, two of `transfer_faults`, `trains.py` | none | 1 | Another client was the watcher that must find nothing to take. |
| `lab.bench`'s tests of two machines | an embedded one in a share | 1 in the pool | A share plays no warden, and refuses a fault that strikes one. |
| `homes::a_wardens_board_…`, `api`, `panics::a_warden_replaces_…`, the lab's wardens in pools of up to four servers | embedded | whole | |
| `reclaimer_dies` | 2 embedded | 3 | The doomed one needs a majority for its fence. |
| `check_faults` (`slow_links`, `exhaustion`, one of `operations`), the evictions of `operations`, `bench::scheduled_faults_…` | 1 | 3 | Clients covered for a warden that was struck. |
| `slow_links::wardens_that_are_far_away_…` | 2, both slow | 3, all slow | |
| `hostile`, `soak` | 2 | 3 | |
| `strict-servers` | none | 3 | |
| `storm`, `strict` | 2 | 5 | Two are struck at once. |
| The outsider's acts | 2 | 5 | Faults still strike only the first two, and the judge excuses nothing for them. |

A workload's victims are drawn from one seeded sequence, so another number of wardens can change which client or server a later fault strikes.

## Changed expectations and faults

No test was deleted.

| Test | Change | Why |
|---|---|---|
| `storm`, `strict-servers` | The kills at `adopt.*` and `vacate` strike a warden. | No client takes those steps for another. |
| A client's `cut` in the lab, `Fixture::relayed_client`, `late_cas`, `interruptions::a_chosen_lease_…` | The client's pleas are dropped too. | It must lose its lease, or keep it by renewals alone, as before. |
| `slow_links::round_trips_of_seconds_…` | `pleads = false` | The same. Other slow clients do plead, and may now lose no lease at any distance. |
| `whole_fleet` | The 9 s count from the kill, not from the newcomer's start. | That is stricter, and the warden does not wait for a newcomer. |
| `corrupt_state::a_dead_clients_ledger_…` | The warden counts the spoiled ledger, not a client. | |
| `corrupt_state`, two tests | The short quarantine comes with the first format. | There is no second format under the warden. |
| `wardens::a_warden_without_a_directory_…` | It takes nothing for two leases, and reclaims once it has enrolled. Before, it reclaimed at once. | Until then no client can plead with it. |
| `wardens::a_warden_that_misses_the_replacement_…` | The standby reclaims an evicted client, not a silent one. | The only voter is paused. The test is about following the pool file. |
| `upgrade::interrupted` | Its model ends a session after 4 s, not after the default lease. | The keep-alive has not changed. |
| The checker, `a_slow_link_puts_recovery_off_…` | No client's slow link postpones a recovery. Faults on most wardens do, and excuse no late return. Nor do paused clients postpone one. | Clients do not reclaim. |
| The outsider's two judges | A cut no longer excuses a lost lease. In a cut of over 4 s, one client behind it is paused too. | The others plead. That one still loses its lease while its bytes are held back. |
| `trains.py` | Its control is one pause of 6 s, not five of 3.4 s. The others may now keep their leases by pleading. | A client pleads in the 10 ms between two pauses. |
| The history check | A killed client that chose a longer lease is due in 9 s too, unless it was under 2 s old or a fault came near. | |

`faults/kept_pages.rs` is new. It runs cuts and slow links under which clients plead, and the default lease under a kill, a pause, a cut and a freeze.
