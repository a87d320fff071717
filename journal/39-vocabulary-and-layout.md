# Use the field's own words, and keep test code out of the product

**Status:** done. Commits before `27aa57a` use the old names, and so do the older logs in `runs/`.
The older decisions use the new names in their prose, and the old names for code that they cite. The tables below translate.

## The problem

An engineer who knew RDMA had to learn about 130 private words before the code could be read. Many
were metaphors, such as *root*, *tenure* and *straggler*, for things that already have names. One
word, *batch*, meant both a list of verbs and a list of page ids. *Link* meant both a network link
and a task.

The layout had a similar fault. About 45% of the source in the operator's program was benchmark and
simulator. The protocol performs no I/O, and yet it could not be built without Tokio.

## The options

| Question | Option | Result |
|---|---|---|
| How to rename | By hand | Not tried. Eight branches were open, and every one would have conflicted. |
| | By a script, which also converts an open branch | Chosen: `27aa57a`. The report of `sim --seeds 2000 --json` is the same byte for byte: 8,013,691 verbs, 1,291,315 audits. |
| How `keelring-lab` starts memory nodes | It runs the `keelring` program beside it | Not built. `cargo run --bin keelring-lab` builds only one program, so a fresh checkout would fail, and an old `keelring` could be measured by mistake. |
| | It contains the operator's commands, and starts its own file | Chosen: `ff59bf3`. The dependency now points from the test code to the product. The independent checker still runs the real `keelring` program. |
| How `admin` avoids a panic inside Tokio | Detect a runtime, and return an error | Not built. A service's health check is a natural caller. |
| | Give the event loop a thread of its own | Chosen: `e5a5682`. It costs one thread for each call, which makes several round trips anyway. `Observer` became `Send`. |
| How to check the published archives | `cargo package`, with its own verification | It passed from a clean state, in 51 s. The second run failed, because it compiled today's crates against the first run's copy of `keelring-verbs`. |
| | `cargo package --no-verify`, then compile the unpacked archives | Chosen: `scripts/pack-crates`. |
| How to check unsafe code | Miri | Not installed where this was done. `scripts/sanitize` calls Miri where it exists, but that branch has never run. |
| | AddressSanitizer on every test | 8 min 44 s. The loom models took 7 minutes of that, and LeakSanitizer reported leaks in both of their programs. The test of glibc's heap failed, since the sanitizer replaces that heap. |
| | AddressSanitizer on the tests that run the real code | Chosen: `scripts/sanitize`. It found nothing. It first proves that it can find a planted use after free. |

The times come from a busy machine, and are only hints.

## No files import each other in a circle

[A rule against circles between folders](157-one-launcher-and-one-relay.md#circles) has replaced this rule.

Transfers, parcels and the simulator's growth brought thirteen circles of imports. Most ended when one shared type moved
into a file below its users. Two circles needed a choice.

| Circle | Choice | Rejected | Commit |
|---|---|---|---|
| The client's state owned the I/O threads, and each I/O thread held the client's state. | An I/O thread holds only its server's `Route`, and reports to a transfer through the trait `Completion`. | Giving each job its own reference to the counters, which adds a contended atomic to every submitted transfer. | `e3f68bd` |
| In the simulator, the world, its processes, its clients and its checker all referred to each other. | Layers: an `Environment`, a `Process`, the checker with a `ClientView`, the `World`, the fabric, and the `Client`. Two traits and one function pointer carry the calls that go up. | Putting the four structs in one file, which hides the circle and does not remove it. | `b79f461` |

The rejected options were not built. `keelring-lab sim --suite SUITE --json` gave the same counts before and after `b79f461`, in twelve of thirteen suites.
In `operations`, 6 of 300 seeds differed. That suite kept a list of clients while it ran an eviction, and the list kept a crashed client's session
open by accident. The old code with that list dropped gave the same counts as the new code.

## What kept its old name

Anything that another program reads stayed as it was: the bytes in remote memory, the wire, the
`.witness` file, the C interface, flags, workload keys, JSON keys and strings, Prometheus names, the
simulator's suites, and step labels such as `adopt.fence`, `take.draw` and `vacate`. `Stats::adoptions` and
`Stats::spoiled` match their keys and their C fields. The independent checker in `testing/outsider`
keeps its author's words, and changed only where the public interface forced it to.

*Move* stayed as the word for one take or one give, because it is plain English. The fields of `Pool`
stayed public. A pool is plain data that every use checks, so `#[non_exhaustive]` is enough.

## Old and new names

### Paths

| Old | New |
|---|---|
| `crates/memnode` | `crates/node`. The command is still `keelring memnode`. |
| `crates/bench` | `testing/lab` |
| `crates/{sim,check,outsider}` | `testing/{sim,check,outsider}` |
| `keelring bench`, `sim`, `plot` | `keelring-lab bench`, `sim`, `plot` |
| `crates/cli/tests/{faults,storm.rs,bench.rs,layers.rs}` | `testing/lab/tests/` |
| `protocol/src/link/` | `driver/` |
| `protocol/src/seat/{adopt,trade,vacate}.rs` | `lease/{reclaim,transaction,release}.rs` |
| `protocol/src/{watch,remote,host}.rs` | `lease/detector`, `connection.rs`, `runtime.rs` |

### The protocol

| Old | New |
|---|---|
| root | lease word, `LeaseWord` |
| tenure | generation |
| beat | heartbeat |
| newest | `log_tail` |
| mark | owner tag, `OwnerTag` |
| epoch, seal | `format_id`, format word |
| registration | incarnation |
| condemn | poison |
| nameplate | `ClientInfo` |
| reach | validity window, `valid_until` |
| adopt, adopter, adoption | reclaim, reclaimer, reclaim |
| `Vacant`, `Settling`, `Adopted`, `Resting`, `Damaged` | `Free`, `Fenced`, `Reclaiming`, `Quarantined`, `Corrupt` |
| vacate, clean | `release`, `end_quarantine` |
| set aside | quarantined |
| swing | `cas_lease_word` |
| trade | transaction, `transact` |
| `Draw`, draw | `TicketRequest`, `next_tickets` |
| early, ripe, blank (of tickets) | pending, due for retry, stale |
| place, swap | `SlotRef`, `CasOp` |
| `verbs::Batch` | `WorkList`. A batch is now always a list of page ids. |
| straggler, laggard, floor | skipped batch, unsettled slot, `scan_from` |
| spoiled, damaged | corrupt |
| `Unusable::{Alien, Damaged, Spoiled, Condemned}` | `NotKeelring`, `CorruptHeader`, `CorruptBatches`, `Poisoned` |
| restate, tidy, cover | checkpoint, compact, checkpoint range |
| spares, appetite | `SegmentCache`, `recent_need` |
| watcher, sighting, census | failure detector, `Observation`, full scan |
| `WATCH`, calm, alarm, courtesy | `SCAN_PERIOD`, `neighbours_only`, suspicion, `warden_head_start` |
| link, remote, host | `Driver`, `Connection`, `Runtime`. A link is now always a network link. |
| look, pace, book | `read_counters`, `renew_or_yield`, `apply` |
| survey, errand | `Snapshot`, `BlockingConnection` |
| crowd, rival, contested | large fleet, contender, contended |
| turn, leisurely | back-off period, `can_pipeline` |

### The client

| Old | New |
|---|---|
| tally, outlook | `CacheLevels`, `RefillHint` |
| supply, stocked | `Availability`, `Available` |
| figure, activity | `Counter`, `ServerCounters` |

The client's other words (desk, clerk, shelf, office, tray, hatch, chute, bin, bell, signal and wish)
were not renamed, because the code that they named was about to be replaced by one cache.

That cache has these names.

| Old | New |
|---|---|
| desk, clerk, office | `Refiller` |
| shelf, station | `ServerCache`, `Outbox` |
| chute, bin, tray | `ReturnSet` |
| bell, signal | `EventFd`, `EventCount` |
| wish | a waiting `Grab` |
| order, deal | quota, `distribute` |
| target, floor | high and low watermarks |
| stock, shed | refill, trim |
| turn, famine | back-off, `should_fail_fast` |

### The node, the transports and C

| Old | New |
|---|---|
| door, reception, gate | `Listener`, `Acceptor`, `ExecutionBarrier` |
| vouch, witness | verify the region, `IdentityFile` |
| lifeline, roster | `SessionDeadline`, `SessionTable` |
| greeting, challenge, echo | `ServerHello`, `KeepAliveToken`, `ack` |
| outwait, loan, lookout | `retry_while`, `PinGuard`, `Poller` |

### The tests

| Old | New |
|---|---|
| saboteur, director, tap | injector, `Nemesis`, interceptor |
| blow, strike | `FaultKind`, `Injection` |
| trap, hunt | `Failpoint`, targeted seed |
| judge, books, custody | checker, remote state, ownership |
| puppet, crew, rig | scripted client, worker pool, fixture |
| story, dice, drought | lifecycle, `Rng`, dry interval |

## Wrong guesses

- The compiler seemed enough of a check on a rename. It is not enough for serialised names. Fourteen
  of them, and the nine rare paths that the simulator's report counts by name, would have changed
  their JSON without any warning. Each now states its first name.
- One word can have several meanings in one crate. The script turned `host:port` into `runtime:port`,
  and a memory registration into an *incarnation*. Both compiled, and both were found by reading.
