# An attack on open takes, the ledger of positions, homes and the event loop

By a reviewer who wrote none of that code, from commit 518a2bc7 on. Each suspicion came from reading, and was then tried.

## What broke

| Finding | How it showed | Outcome |
|---|---|---|
| **A page in the ring and in a ledger at once.** An old ticket or a sweep can lead a client to a slot that it has taken already. If the session breaks during that second claim, the resume undoes it, with a CAS that fits the first claim just as well. That CAS can overtake the first take's finish, or its new owner tag. | Such second claims happen about once in each run of `storms/broken-visits`. One run in 4,000 ended in `double_hold`. | Fixed: such a claim is not undone. A further 2,600 runs passed, which is too few to show that by itself. A unit test does. |
| **`keelring doctor --rdma` panicked.** The preflight used a Tokio timer outside `with_tokio`. | Its test passed, because the conformance runner gave every case a Tokio. Run as the library runs it, it failed at once. | Fixed in `patiently`. The conformance cases now run without Tokio. |
| **A late return behind a partition.** A client that is cut off from servers which the warden reaches tried those two at a time, richest first, before a server that it could reach. | 1.04 s with 24 of 32 servers lost, 1.7 s with 32 of 128, and 5 s with 96 of 128. | The scene is `homes/partition`. |

## Two limits that are narrower than they were described

**A ledger can take more than its 8 bytes a page.** The test of that bound holds 200,000 pages. From 12.6 million pages on, a given position takes four bytes and not three.
We held 14 million pages, replaced some of them, and then returned those that had just been restated.

| Pages in a transaction | Pages restated, at most | Order of the returns | Peak, bytes a page |
|---|---|---|---|
| 4,000 | as on a wide link | scattered, or oldest first | 7.51 |
| 4,000 | as on a wide link | newest first | 8.13 |
| 1,000 | 2,000, as on a narrow link | scattered | 9.23 |
| 1,000 | 2,000 | newest first | 9.75 |

The narrow rows were still rising when the experiment ended. With 400,000 pages, 150 random sequences of ten such phases never passed 7.66.
The default 4,096 seats bring another 3.3 bytes a page to a server of 256 GiB. So a ledger can run out of space only if one client has most of a server of over 48 GiB, and that server has few seats or few free ones.
We did not produce such a wedge. That client's returns would wait, and a reclaimer would still get through, since its records are tiny.

**The sequence number does not cover an open take.** Suppose that a node misses a restore, *and* the holder's session survives it. The holder then commits a take that the server has forgotten, and nobody marks the server.
`restores`, script 16, shows that with the planted bug `every-ring-is-deep`. A real session cannot survive a restore that undoes its own verbs, and a resume does notice. Such a restore is also outside the promises.

## What held

| Tried | Runs | |
|---|---|---|
| Evictions, limits, drains and removals at deep rings (`operations/deep-ring`) | 900 | No failure. |
| Seals and frees beside open takes (`parcels/deep-ring`) | 1,000 | Two failures, neither of them from an open take. See below. |
| No free segment, for up to 350 ms at a time (`storms/no-ledger-space`) | 400 | No failure. |
| Fresh seeds of `storms/deep-ring`, and of the three storms on large pools | 1,500 and 800 | No failure. |
| Ten suites with every ring taken for deep, among them corrupt memory, repairs and crash points | 4,400 | The restore above, one group that ended late, and one store that was refused late. |
| A large pool with up to three quarters of its servers down or paused, with no, one or two wardens | 72 | The last page was found within 1 s, and `Empty` was never said. |
| A draft of the take on the caller's thread, with stalling workers, in the four scenes of `deep_rings.rs` | 2,200 | 22,900 such takes, and no failure from them. RDMA's channel for them was only read. |

In one of the two failures, a sealer without the keep-alive slept beyond its quarantine and spoiled a part, as documented. The harness repairs only after it has waited for the groups to end, and so called the run stuck.
In the other, a group ended late after two mass crashes on a server with four seats.
One run with the draft failed for another reason. A server was wiped before a group was born, and formatted before the restarted wardens had surveyed it. They then call that group partly lost, to be safe, and the checker does not allow that.

These were only read, and showed no fault:

- `Checkpoint::grown` at the end of a lap and beyond the last row, pages that are placed during a commit, and the `SPENT` cells.
- The ways to `Ledger::commit`'s assertion. Rust's pages are moved, and C refuses a second return before the cache sees it.
- A late return of a lost lease's page after its server was left. A gathering always comes between the loss and the leaving.
- The dates of the board's proofs, with two wardens, late WRITEs and new formats. All threads of a warden have one clock.
- The beat under drift and stalled clocks, lapses after a guess, and the reuse of a word for acks.
- Lost wake-ups in the event loop. Each watched socket has one task.

## The tests that were changed

| Change | As strict as before? |
|---|---|
| The conformance runner moved to the new event loop, inside `with_tokio`. | **No.** It hid the panic above. It is now. |
| In a pool of over four servers, `Busy` and starvation count for a server without a seat only if it has 64 seats and has never restarted. | **No.** Every client used to have a seat there. After a restart, only `homes/restart` covers that. |
| In such a pool, the end of a run starts a warden on each server that has only clients. | Weaker, but so is promise 2 there. |
| A page at hand may be in a TAKING slot. | Yes. The slot must be that client's own, under an open generation. |
| `start_holder` waits for its commit, and `links` asks for a page of each server. | Yes. They restore the earlier starting states. |
| The models of the return set, the cache's tests, the wire's fuzzer, and hooks that sleep. | Yes. |
| The tests of rotation and of the set of ids, and their planted bugs, are gone. | With their mechanisms. The ledger's new tests and planted bugs cover the same rules. |
| The planner's test of takes now expects most of them on the richest server, and not all. | It follows a new rule, and is no fault test. |
| The known issue of slow connects is gone. | It is fixed. |
