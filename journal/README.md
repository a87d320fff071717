# Journal

The README and [`docs/`](../docs) say what is true now. This journal says why. Each numbered file records one decision: its
status, the problem, the options with their numbers, commits and commands, the choice, and what we guessed wrong.

## Start here

These entries explain today's design, in the order in which to read them. Read [the architecture](../docs/architecture.md) first.

**How pages move safely, with no allocator on the servers**

| No. | Decision | What it explains |
|---|---|---|
| 01 | [A claim names its claimer, and a ticket is only a hint](01-a-claim-names-its-claimer.md) | Why nobody waits for a client that has stalled in the ring. |
| 02 | [One word is the lease, the commit point and the fence](02-one-word-is-lease-commit-and-fence.md) | How one CAS decides who has a dead client's pages. |
| 03 | [The memory node ends the sessions of silent clients](03-the-node-ends-silent-sessions.md) | Why the servers need a little processor time after all. |
| 460 | [A ledger of positions](460-a-ledger-of-positions.md) | How a client logs its pages without ever looking one up. |

**How a grab becomes fast**

| No. | Decision | What it explains |
|---|---|---|
| 12 | [Batches and a reserve, in place of the plain ring](12-batches-and-a-reserve.md) | Why page ids move in batches, and wait in each client. |
| 175 | [A client keeps its window full](175-one-window.md) | How many pages a client keeps at hand. |
| 450 | [A visit of two round trips](450-a-visit-of-two-round-trips.md) | Why a refill costs so few round trips. |
| 1000 | [A client for a full pool](1000-a-client-for-a-full-pool.md) | What a client does differently when the pool is nearly full. |
| 420 | [A client has a few homes, which it chooses freely](420-homes.md) | Why a client's cost does not grow with the pool. |
| 1020 | [One measure of each server's health](1020-one-measure-of-health.md) | How a client notices a sick server, and keeps off it. |

**What the wardens decide, and how**

| No. | Decision | What it explains |
|---|---|---|
| 705 | [Only the wardens fence a seat, and only on evidence](705-the-wardens-fence-on-evidence.md) | Why a silent client is not taken for a dead one. |
| 380 | [The wardens decide the pool's map](380-the-wardens-decide-the-map.md) | Why the list of servers needs Raft, and what else we tried. |
| 371 | [Every start of a warden is a new member, with an empty log](371-every-start-is-a-new-member.md) | Why a warden never trusts its own disk after a restart. |
| 880 | [The wardens are a fixed list, and change it by a cold start](880-a-fixed-list-of-wardens.md) | Why the pool file lists the wardens, and how that list changes. |
| 870 | [The wardens come first, and decide only with a current log](870-one-authority.md) | Why a pool needs its wardens before its first format. |
| 712 | [A model of the plain cold start and the rebuild](712-a-model-of-the-plain-cold-start.md) | When the wardens may go on after a power cut, and when they need an operator. |
| 871 | [Raft replicates rows](871-rows.md) | Why the log holds changed rows, and not commands. |
| 872 | [A running pool rises one level](872-levels.md) | How two releases run together during an upgrade. |

**How data outlives its writer**

| No. | Decision | What it explains |
|---|---|---|
| 83 | [Parcels are more slots](83-parcels-are-more-slots.md) | How data outlives its writer, by the same steps as a return. |
| 400 | [The wardens decide about groups](400-the-wardens-decide-about-groups.md) | Who ends a job's group, and why six rules among the clients were a wrong guess. |
| 500 | [Parts keep their names, and a shelf says where they went](500-parts-keep-their-names.md) | How a parcel has two copies, and moves under one reference. |
| 1083 | [Grants share a team's room](1083-grants-share-a-teams-room.md) | How a team's limit binds many clients at once. |

**What is kept out, and how all of it is tested**

| No. | Decision | What it explains |
|---|---|---|
| 310 | [Ask the hypervisor, and no other server, whether a machine was restored](310-ask-the-hypervisor.md) | How a restored server is kept out, and why witnesses were a wrong guess. |
| 1120 | [TLS behind the handshake](1120-tls-behind-the-handshake.md) | How connections are encrypted without certificates. |
| 11 | [Simulate the shipped code, and check it after every step](11-simulate-the-shipped-code.md) | How all of that is tested. |

The design's strongest rivals are in [17](17-lists-of-ids-not-owner-words.md) and [20](20-compare-with-the-best-redis.md).

## How to read the rest

- **Gone** marks an entry whose mechanism is no longer in the code. Such an entry stays for its numbers and its lesson. So do [the bugs of those mechanisms](#bugs-of-mechanisms-that-are-gone).
- Decisions 01 to 33 led to commit `f0d1979`, and the later decisions build on that commit. The numbers have gaps.
- An option that is marked "on paper" or "not built" was only reasoned about, and never run.
- A figure belongs to the commit that is named beside it. [Performance](../docs/performance.md) has the present figures.
- A command is given as it was run at that commit. `keelring bench` and `keelring sim` have since become `keelring-lab bench` and `keelring-lab sim`.
  [Decision 39](39-vocabulary-and-layout.md) and [decision 873](873-the-fields-words.md) translate the other old names, and [the glossary](../docs/architecture.md#glossary) defines the present ones.
- The baseline, a plain ring with one page in each slot, is commit `f77fd30`.
- The changes that users noticed are listed [up to 325c1a76](changes-up-to-325c1a76.md), [up to 94b4ce5a](changes-up-to-94b4ce5a.md), and [since then](changes-since-94b4ce5a.md).

## The ring and the ledger

| No. | Decision | Status |
|---|---|---|
| 01 | [A claim names its claimer, and a ticket is only a hint](01-a-claim-names-its-claimer.md) | stands |
| 02 | [One word is the lease, the commit point and the fence](02-one-word-is-lease-commit-and-fence.md) | stands; repacked by 50 |
| 05 | [A ledger with no compaction pause](05-a-ledger-with-no-compaction-pause.md) | its set of ids is **gone**; see 460 |
| 06 | [Whoever needs pages sweeps, and "empty" needs proof](06-whoever-needs-pages-sweeps.md) | stands |
| 07 | [The seat itself is quarantined](07-the-seat-itself-is-quarantined.md) | stands |
| 12 | [Batches and a reserve, in place of the plain ring](12-batches-and-a-reserve.md) | stands |
| 15 | [A taker that is just behind its giver tries again](15-a-taker-waits-briefly-for-its-giver.md) | its caps are **gone**; see 175 |
| 16 | [Draw tickets by FAA, and by CAS only in a shallow lane](16-draw-tickets-by-faa.md) | stands |
| 17 | [Lists of ids with a ledger, in place of owner words](17-lists-of-ids-not-owner-words.md) | stands |
| 19 | [Batches of 1,024 ids, eight lanes, and a long linger](19-the-default-geometry.md) | its batches and lanes stand, and its reserve is **gone**; see 175 |
| 165 | [What the background thread pays for each page and each round trip](165-what-the-background-thread-pays-for.md) | stands; the aim is missed |
| 450 | [A visit of two round trips](450-a-visit-of-two-round-trips.md) | stands; the aim is missed |
| 451 | [Workers get their pages at the claim](451-workers-get-pages-at-the-claim.md) | stands |
| 231 | [A merge is one commit](231-a-merge-is-one-commit.md) | stands |
| 460 | [A ledger of positions](460-a-ledger-of-positions.md) | stands |
| 461 | [A return carries its index](461-a-return-carries-its-index.md) | stands; C returns are still slow |
| 750 | [A flipped bit gives no page twice](750-a-flipped-bit-gives-no-page-twice.md) | stands |
| 890 | [Words with a parity bit](890-words-with-a-parity-bit.md) | stands |
| 1400 | [Every word of a region has a check, or a reason to need none](1400-every-word-of-a-region.md) | stands |

## Leases, failure detection and recovery

| No. | Decision | Status |
|---|---|---|
| 03 | [The memory node ends the sessions of silent clients](03-the-node-ends-silent-sessions.md) | stands; retimed by 53 |
| 04 | [Clients watch their neighbours' lease words](04-clients-watch-their-neighbours.md) | **gone**; see 705 |
| 26 | [A warden has a thread for each server](26-a-warden-thread-for-each-server.md) | **gone**; see 1061 |
| 32 | [The heartbeat tells the time](32-the-heartbeat-tells-the-time.md) | stands |
| 50 | [A sequence number tells a stale client from a rollback](50-a-sequence-number-tells-stale-from-rolled-back.md) | stands |
| 51 | [Silence counts only as far as the holder could have renewed](51-silence-counts-only-with-evidence.md) | mostly **gone**; see 705 |
| 52 | [Each client watches as far as its sixteenth running successor](52-each-client-watches-sixteen-successors.md) | **gone**, but for the count of clients; see 705 |
| 53 | [An idle client renews every 450 ms, and the keep-alive is acknowledged sooner](53-an-idle-client-renews-every-450-ms.md) | stands |
| 54 | [A lease is renewed beside long work, and a slow reclaimer gives way](54-renew-beside-long-work.md) | stands |
| 168 | [A commit grows only while it meets no queue](168-a-commit-grows-only-while-it-meets-no-queue.md) | stands |
| 95 | [A node that is behind says so, and a client keeps its place in the queue](95-a-node-that-is-behind-says-so.md) | stands |
| 100 | [The fast grab's "closed" is a state, and never a time](100-a-closed-window-is-a-state.md) | stands |
| 101 | [A holder word names each seat's client](101-a-holder-word-names-each-seats-client.md) | stands |
| 102 | [A client whose commits keep breaking pauses, and does not stop](102-broken-commits-pause-a-client.md) | stands |
| 103 | [What the sixteen failing seeds were](103-the-sixteen-seeds.md) | stands |
| 104 | [The simulator preempts a worker inside a grab](104-preempt-a-worker-inside-a-grab.md) | stands |
| 230 | [A node that admits nobody ends its sessions](230-a-node-that-admits-nobody-ends-its-sessions.md) | stands |
| 340 | [A guess extends no channel, and on RDMA it is the replies that wait](340-a-guess-extends-no-channel.md) | stands |
| 342 | [A wait behind another session's bytes is not distance](342-a-queue-is-not-distance.md) | stands |
| 705 | [Only the wardens fence a seat, and only on evidence](705-the-wardens-fence-on-evidence.md) | stands |

## The client's cache and its refill policy

| No. | Decision | Status |
|---|---|---|
| 08 | [No thread waits for a worker](08-no-thread-waits-for-a-worker.md) | its queues are **gone**; see 40 and 63 |
| 13 | [Refuse early in a shortage](13-refuse-early-in-a-shortage.md) | the idea stands, and its rule is **gone**; see 175 |
| 14 | [Refill at each renewal, to save wake-ups](14-refill-at-each-renewal.md) | the idea stands, and its period is **gone**; see 441 |
| 18 | [Every return goes through the ring, unless the user asks for reuse](18-returns-go-through-the-ring.md) | amended by 48 |
| 27 | [One planner decides for all of a client's servers](27-one-planner-for-all-servers.md) | the idea stands, and its rules are **gone**; see 175 |
| 28 | [A large fleet takes turns at a dry ring](28-a-large-fleet-takes-turns.md) | mostly **gone**; see 43 and 176 |
| 29 | [Keep scarce pages where they will be used](29-keep-pages-where-they-will-be-used.md) | mostly **gone**; see 175 |
| 30 | [Each block of memory is freed by the thread that made it](30-each-side-frees-its-own-memory.md) | **gone**; see 40 and 76 |
| 31 | [Fewer, larger transactions for a wide fleet](31-fewer-larger-transactions.md) | its linger stands, and its planner is **gone**; see 175 |
| 40 | [One cache, with no state in the workers](40-one-cache-with-no-state-in-the-workers.md) | stands |
| 41 | [One budget for the reserves](41-one-budget-for-the-reserves.md) | **gone**; see 175 |
| 42 | [The background thread outranks the workers](42-the-background-thread-outranks-the-workers.md) | stands |
| 43 | [A dry ring is visited at a fixed rate](43-a-dry-ring-is-visited-at-a-fixed-rate.md) | amended by 176 |
| 44 | [A server that is late with a reply is suspect](44-a-late-server-is-suspect.md) | stands |
| 45 | [Measure the policy in virtual time](45-a-model-of-the-policy.md) | stands |
| 46 | [Every tuning number has a test that fails without it](46-every-number-has-a-test.md) | stands |
| 47 | [Check the cache with loom, with rivals, and with planted bugs](47-checking-the-cache.md) | stands |
| 48 | [A client that the ring cannot keep up with reuses its own returns](48-a-nearly-full-pool-on-a-full-machine.md) | amended by 175 and 176 |
| 49 | [A client draws at most four tickets ahead](49-tickets-drawn-ahead-hid-the-free-pages.md) | **gone**; see 175 |
| 90 | [A refill stays owed until a server can be asked](90-a-slow-server-is-still-asked-for-pages.md) | **gone**; see 175 |
| 91 | [Bulk returns take turns, and a surge doubles the refill](91-bulk-returns-take-turns.md) | **gone**; see 175 |
| 175 | [A client keeps its window full](175-one-window.md) | stands |
| 235 | [A busy client visits its servers in rotation](235-a-busy-client-visits-its-servers-in-rotation.md) | **gone**; see 441 |
| 440 | [Full cores passed for a narrow link, and a silent server kept the turn](440-full-cores-passed-for-a-narrow-link.md) | stands |
| 441 | [A steady client trades its pages at its tick](441-a-client-trades-at-its-tick.md) | stands; `wide` still tips over |
| 176 | [Hungry clients take turns on a wait list](176-hungry-clients-take-turns.md) | stands |
| 207 | [An attack on the refill policy](207-an-attack-on-the-refill-policy.md) | two defects are open |
| 76 | [Heap headroom for the background thread](76-heap-headroom-for-the-background-thread.md) | stands |
| 179 | [Every rule of the policy has a test that fails without it](179-every-rule-has-a-test.md) | stands |
| 210 | [A distant waiter gets its turn](210-a-distant-waiter-gets-its-turn.md) | stands |
| 211 | [A timer starts the refill](211-a-timer-starts-the-refill.md) | stands |
| 214 | [A shortage that flickers, and a crowd that sweeps](214-a-shortage-that-flickers.md) | stands |
| 248 | [Idle clients leave the last batches alone](248-idle-clients-leave-the-last-batches.md) | stands |
| 263 | [A second attack on the refill policy](263-a-second-attack-on-the-refill-policy.md) | one fixed, one open |
| 330 | [A handle carries its position](330-a-handle-carries-its-position.md) | stands; batches and C returns got slower |
| 350 | [A page that others wait for stays in a reserve for 90 ms](350-a-short-stay-in-each-reserve.md) | stands |
| 351 | [An overloaded fleet does less, and not more](351-an-overloaded-fleet-sheds-work.md) | stands |
| 480 | [A cold grab claims its own batch](480-a-cold-grab-claims-its-own-batch.md) | amended by 670 |
| 670 | [An errand wakes nobody](670-an-errand-wakes-nobody.md) | stands |
| 570 | [A grab of several pages has a fast path too](570-several-pages-have-a-fast-path.md) | stands |
| 571 | [Where the lists beyond two a visit come from](571-the-lists-beyond-two-a-visit.md) | stands |
| 573 | [What the main job still misses, and why](573-what-the-main-job-still-misses.md) | open |
| 660 | [Where the workers' time goes](660-where-the-workers-time-goes.md) | stands; three targets are missed |
| 661 | [A flood waits, a surge is followed, and a window has four large grabs](661-bursts-and-large-grabs.md) | stands |
| 662 | [Small cuts do not halve the background](662-small-cuts-in-the-background.md) | open |
| 850 | [The main job on a full pool](850-the-main-job-on-a-full-pool.md) | stands |
| 1000 | [A client for a full pool](1000-a-client-for-a-full-pool.md) | stands |
| 1041 | [One workload for the main job, and when a perfect allocator is a bound](1041-one-workload-for-the-main-job.md) | stands |
| 1300 | [The main job at its full size](1300-the-main-job-at-full-size.md) | the target is missed |
| 1042 | [An errand is on offer from the start](1042-an-errand-from-the-start.md) | stands |
| 1043 | [A profile-guided build is on offer, and is no default](1043-a-profile-is-no-default.md) | stands |
| 1201 | [A client that is being served sweeps too seldom](1201-a-served-client-sweeps-too-seldom.md) | open |

## Large pools

| No. | Decision | Status |
|---|---|---|
| | [One queue for a client's dials](one-queue-for-dials.md) | stands |
| 300 | [Wide server numbers](300-wide-server-numbers.md) | stands |
| 420 | [A client has a few homes, which it chooses freely](420-homes.md) | stands |
| 421 | [Wardens write a board of spare pages, and clients date it by asking](421-the-board-of-spare-pages.md) | stands |
| 552 | [The proxy keeps its batch until a newcomer waits](552-the-proxy-waits-for-a-newcomer.md) | stands |
| 560 | [A storm of reclaims](560-a-storm-of-reclaims.md) | stands |
| 561 | [A client stays at home through jitter](561-a-client-stays-at-home.md) | stands |
| 562 | [Counting and watching four billion pages](562-counting-and-watching-a-large-pool.md) | stands |
| 650 | [An overloaded machine must not drown in its own dials](650-overload-costs-no-lease.md) | stands |
| 1160 | [Where the time goes](1160-where-the-time-goes.md) | the target is missed, and a loss of leases is open |
| 1161 | [Free pages collect on slow servers](1161-free-pages-collect-on-slow-servers.md) | stands |
| 1220 | [Openings follow their answers](1220-openings-follow-their-answers.md) | stands |
| 1020 | [One measure of each server's health](1020-one-measure-of-health.md) | stands |
| 1021 | [A node tells its clients what is wrong with it](1021-a-node-complains.md) | stands |
| 1060 | [One look at the pool for a whole format](1060-one-look-for-a-whole-format.md) | stands |
| 1061 | [A wide pool's wardens visit calm servers seldom](1061-calm-scans.md) | stands |
| 1062 | [A silent minority stops no addition and no list](1062-a-silent-minority-stops-nothing.md) | stands |
| 1063 | [Why the mover is slow, and a design in which every warden moves bytes](1063-why-copies-are-slow.md) | stands |
| 1080 | [A new group costs the same however many stand](1080-groups-stay-level.md) | stands |
| 1081 | [Large closes go to a backlog](1081-a-backlog-for-large-closes.md) | stands |
| 1082 | [Marks go out in rounds](1082-rounds-of-marks.md) | stands |
| 1083 | [Grants share a team's room](1083-grants-share-a-teams-room.md) | stands |
| 1280 | [A client tallies its team](1280-a-client-tallies-its-team.md) | stands; it mends 1083 |
| 1244 | [The searches of a vast server keep their distance](1244-searches-keep-their-distance.md) | stands |

## Reading and writing pages

| No. | Decision | Status |
|---|---|---|
| 23 | [A query engine spills to an append-only, checksummed stream](23-spill-to-a-checksummed-stream.md) | extended by 65 |
| 63 | [The caller moves its own bytes](63-the-caller-moves-its-own-bytes.md) | stands |
| 64 | [A failed write revokes its channel, and the session goes on](64-a-failed-write-revokes-its-channel.md) | stands |
| 65 | [A stream writes behind and reads ahead](65-a-stream-writes-behind-and-reads-ahead.md) | stands; a failure is no longer final, by 145 |
| 540 | [Streams for C, an overflow, and an external sort beside Valkey](540-streams-for-c-and-an-external-sort.md) | stands |
| 541 | [A stream keeps its own copies, and leaves a draining server](541-a-stream-keeps-its-own-copies.md) | stands |
| 590 | [Appends keep off a server whose loss is untold](590-appends-keep-off-an-untold-loss.md) | stands |
| 591 | [A node says goodbye, and a client chooses its lease](591-a-goodbye-and-a-chosen-lease.md) | stands |
| 592 | [Polling does not bring reads up to plain sockets](592-polling-does-not-close-the-gap.md) | stands |
| 671 | [Where the time of a read goes](671-where-a-reads-time-goes.md) | stands; the target is missed |
| 145 | [One store for parcels and streams: stored data waits, and new data goes elsewhere](145-one-store.md) | stands |
| 146 | [Only an error that reaches the user clears the notice of a lost lease](146-who-clears-the-notice.md) | stands |
| 147 | [A parcel on one server, and a wait for a full pool that may be zero](147-one-server-and-no-wait.md) | stands |
| 149 | [A store takes a dry ring for a full server, and waits for no proof](149-a-dry-ring-is-a-full-server.md) | stands |
| 203 | [An independent attack on transfers, the store, leases and RDMA](203-second-look-at-transfers.md) | stands |
| 260 | [An attack on the cache, the timers and transfers](260-an-attack-on-the-cache-and-transfers.md) | three fixed |
| 130 | [One word for the free channels, and no destructor on an I/O thread](130-one-word-for-the-free-channels.md) | stands |
| 131 | [No deadline destroys shared progress, and a full link is not a dead one](131-no-deadline-destroys-shared-progress.md) | stands |
| 132 | [Probe before calling a server silent](132-probe-before-calling-a-server-silent.md) | stands |
| 133 | [A node serves small transfers on threads of their own](133-small-transfers-get-their-own-threads.md) | stands |
| 134 | [Reads of 256 KiB still miss their goal](134-reads-of-256-kib.md) | open |
| 92 | [A waiting transfer wakes ten times a second](92-a-waiting-transfer-wakes-seldom.md) | stands |
| 331 | [Unwritten bytes read as zeros](331-unwritten-bytes-read-as-zeros.md) | stands |
| 341 | [All of a client's transfers share one window of bytes](341-one-window-for-all-transfers.md) | stands |
| 642 | [Reads keep off a server whose loss is untold](642-reads-keep-off-an-untold-loss.md) | **gone**; see 741 |
| 740 | [A pool is full only if every server is](740-full-means-every-server.md) | stands |
| 741 | [A stream's read takes any copy that is held](741-a-read-takes-any-held-copy.md) | stands |
| 742 | [Only a count renews a team's room](742-only-a-count-renews-a-teams-room.md) | stands |
| 821 | [An event does not tell a program of a lost lease](821-a-loss-is-announced.md) | **gone**; it was taken back |

## Sharing pages between clients

| No. | Decision | Status |
|---|---|---|
| 83 | [Parcels are more slots](83-parcels-are-more-slots.md) | stands |
| 84 | [A group's word counts down](84-a-group-word-counts-down.md) | **gone**; see 400 |
| 85 | [The second look travels behind the pages](85-the-second-look-travels-behind-the-pages.md) | stands |
| 110 | [A group is its record](110-a-group-is-its-record.md) | **gone**; see 400 |
| 111 | [Thousands of groups](111-thousands-of-groups.md) | **gone**, except for its window of parts; see 400 |
| 112 | [Many parcels in one call](112-many-parcels-in-one-call.md) | stands |
| 113 | [A warden frees the parts of a seal that was cut off](113-a-warden-frees-orphans.md) | stands; the clients' own search is **gone**; see 705 |
| 114 | [A seal is an ordinary give](114-a-seal-is-an-ordinary-give.md) | stands |
| 86 | [What the simulator found in parcels](86-what-the-simulator-found-in-parcels.md) | its groups' entries are **gone**; see 400 |
| 225 | [A mark travels with the time, and an operator erases what the settings forget](225-a-mark-travels-with-the-time.md) | **gone**; see 400 |
| 226 | [Late marks, and three rules of the checker](226-late-marks.md) | **gone**; see 400 |
| 227 | [A running client frees the parts of its failed seal](227-a-client-frees-its-failed-seal.md) | stands |
| 400 | [The wardens decide about groups](400-the-wardens-decide-about-groups.md) | stands |
| 500 | [Parts keep their names, and a shelf says where they went](500-parts-keep-their-names.md) | stands |
| 501 | [Hedged reads, and what two copies cost](501-hedged-reads-and-the-cost-of-two-copies.md) | stands |
| 510 | [The leader moves parts, in rounds](510-the-leader-moves-parts.md) | stands |
| 511 | [Two whole copies, and no erasure codes](511-no-erasure-codes.md) | stands |
| 520 | [A table that grows](520-a-table-that-grows.md) | stands |
| 521 | [A put in three round trips](521-a-put-in-three-round-trips.md) | stands |
| 673 | [A full list has room for its serial](673-a-full-list-has-room-for-its-serial.md) | stands |
| 551 | [Each share has its own keep time](551-each-share-has-its-own-keep-time.md) | **gone**; superseded by [a fix](bug-member-behind-a-cut-lost-its-parcels.md) |
| 891 | [A place for every slot](891-a-place-for-every-slot.md) | stands |
| 630 | [A close outlasts the wardens' disks](630-a-close-outlasts-the-wardens-disks.md) | stands |
| 631 | [Strays without an index are doubted](631-strays-without-an-index-are-doubted.md) | stands |
| 632 | [A dead job's pairs wait for an operator](632-a-dead-jobs-pairs-wait-for-an-operator.md) | stands |
| 692 | [A pair never hangs on one copy of an index](692-a-pair-never-hangs-on-one-index.md) | stands |
| 730 | [The wardens' jobs share one seat](730-the-wardens-jobs-share-one-seat.md) | stands |
| 731 | [Places for repairs](731-places-for-repairs.md) | extended by 891 |
| 732 | [The leader raises a busy group's count](732-the-leader-raises-a-busy-groups-count.md) | stands |
| 820 | [A seal without an answer makes a parcel too](820-a-seal-without-an-answer.md) | stands |
| 1240 | [An open pair stayed with a silent copy](1240-an-open-pair-stayed-with-a-silent-copy.md) | stands |
| 1241 | [A join of a group that has parcels needs no new marks](1241-a-join-needs-no-new-marks.md) | stands |
| 1243 | [No refusal guarantees a place for every repair](1243-no-refusal-for-places.md) | open |

## The memory node and RDMA

| No. | Decision | Status |
|---|---|---|
| 09 | [Emulate the NIC over TCP, on a few threads that never nap](09-emulate-the-nic-over-tcp.md) | stands; the model of a NIC is now only for benchmarks |
| 21 | [Test on Soft-RoCE, in a guest whose clock counts instructions](21-test-on-soft-roce.md) | stands; the transport was rebuilt in 69 and 70 |
| 55 | [A node on the wrong region costs no data](55-the-wrong-region.md) | stands |
| 56 | [A full file system fails one write](56-a-full-file-system.md) | stands |
| 57 | [Strangers at the ports](57-strangers-at-the-ports.md) | stands |
| 68 | [A stand-in for the NIC, in which the requester executes its own verbs](68-a-stand-in-for-the-nic.md) | stands |
| 69 | [Driver calls leave the threads that answer pings and renew leases](69-driver-calls-leave-the-threads-that-keep-time.md) | stands |
| 70 | [A NIC's reset is an error, not an abort](70-a-reset-is-an-error-not-an-abort.md) | stands |
| 71 | [The cold grab is measured in real time, and the control queue polls before it sleeps](71-the-cold-grab-is-measured.md) | stands |
| 72 | [A region on huge pages](72-a-region-on-huge-pages.md) | stands |
| 140 | [An RDMA lease outlasts a stopped node, a lack of files and a node that admits nobody](140-an-rdma-lease-outlasts-a-stopped-node.md) | stands |
| 141 | [One driver thread for each server, and a table of keys for each domain](141-one-driver-thread-and-tables-of-keys.md) | stands |
| 310 | [Ask the hypervisor, and no other server, whether a machine was restored](310-ask-the-hypervisor.md) | stands |
| 311 | [A region outlives what Linux cleans up, and its lock outlives its device](311-a-region-outlives-what-linux-cleans-up.md) | stands |
| 312 | [Assume no more of a NIC than InfiniBand promises](312-assume-less-of-a-nic.md) | stands |
| 470 | [The TCP node lends warm buffers, and works while the modelled NIC waits](470-warm-buffers-on-the-tcp-node.md) | stands |
| 471 | [Sessions run on a small event loop, and Tokio is its guest](471-a-small-event-loop.md) | stands |
| 472 | [On RDMA, the keep-alive runs on verbs](472-the-keep-alive-runs-on-verbs.md) | stands |
| 473 | [A TCP node can take its memory up front](473-memory-up-front.md) | stands |
| 474 | [The build keeps thin LTO and its codegen units](474-the-builds-settings-stay.md) | stands |
| 572 | [A quiet node serves its crowd on one thread](572-a-quiet-node-works-on-one-thread.md) | stands |
| 672 | [What a work list costs a node](672-what-a-work-list-costs-a-node.md) | stands; the target is missed |
| 213 | [Soft-RoCE never resends a fenced verb](213-soft-roce-never-resends-a-fenced-verb.md) | stands |
| 641 | [The kernel's count vouches for a stop only within one mount](641-a-count-vouches-for-one-mount.md) | its check of the mount is **gone**; see 720 |
| 840 | [Each end waits for the device that has its address](840-the-device-with-the-address.md) | stands |
| 1120 | [TLS behind the handshake](1120-tls-behind-the-handshake.md) | stands |

## Running a pool

| No. | Decision | Status |
|---|---|---|
| 58 | [The pool's settings are copies that merge](58-settings-that-merge.md) | **gone**; see 380 |
| 59 | [Evicting a client, and removing a server](59-evicting-and-removing.md) | stands; its merged settings are **gone**; see 380 |
| 60 | [The key changes in two steps, and no session breaks](60-changing-the-key.md) | stands |
| 61 | [A Debian package, made with debhelper](61-the-debian-package.md) | stands |
| 96 | [A restarted node catches up before it gives out a new seat](96-a-restarted-node-catches-up.md) | changed by 380 |
| 120 | [A format claims its region, and the settings are the only list of servers](120-a-format-claims-its-region.md) | the claim stands, and the merged settings are **gone**; see 380 |
| 121 | [A rebooted server comes back by itself](121-servers-come-back-by-themselves.md) | changed by 380 |
| 122 | [The units are tested in a guest, and a local pool fits its machine](122-units-that-are-booted-and-a-pool-that-fits.md) | stands |
| 370 | [The wardens decide, with `openraft` and `redb`](370-wardens-decide-with-raft.md) | stands |
| 691 | [A lone voter waits a moment for its standby](691-a-lone-voter-waits-for-its-standby.md) | **gone**; see 880 |
| 371 | [Every start of a warden is a new member, with an empty log](371-every-start-is-a-new-member.md) | stands |
| 372 | [Wardens enrol themselves, through a roll on each server](372-wardens-enrol-through-the-servers.md) | **gone**; see 880 |
| 380 | [The wardens decide the pool's map](380-the-wardens-decide-the-map.md) | stands; its foundings, and maps without wardens, are **gone**; see 870 |
| 401 | [One limit for a team](401-one-limit-for-a-team.md) | stands |
| 603 | [Probes, pods and a dashboard](603-probes-pods-and-a-dashboard.md) | stands |
| 530 | [An upgrade is a format around the parts](530-an-upgrade-is-a-format-around-the-parts.md) | stands; its handling of groups is **gone**; see 900 |
| 531 | [The wardens confirm an orderly stop](531-an-orderly-stop-is-confirmed.md) | stands |
| 713 | [The wardens believe their log exactly when the marks prove it](713-the-log-is-believed-when-the-marks-prove-it.md) | its marks stand, and deciding while in doubt is **gone**; see 870 |
| 711 | [A leader with a bad link hands over](711-a-slow-leader-hands-over.md) | stands |
| 712 | [A model of the plain cold start and the rebuild](712-a-model-of-the-plain-cold-start.md) | built; see 870 |
| 710 | [An old log keeps its code](710-an-old-log-keeps-its-code.md) | **gone**; see 871 and 900 |
| 720 | [A region lies only in memory](720-regions-only-in-memory.md) | stands |
| 721 | [Restarted nodes vouch for nobody](721-restarted-nodes-vouch-for-nobody.md) | stands |
| 790 | [Only a proof says that no copy is missing](790-only-a-proof-says-none.md) | stands |
| 791 | [A region that was assumed current waits for the leader](791-an-assumed-region-waits-for-the-leader.md) | stands |
| 792 | [A warden's return waits for no silent server](792-no-warden-waits-for-a-silent-roll.md) | **gone**; see 880 |
| 870 | [The wardens come first, and decide only with a current log](870-one-authority.md) | stands |
| 871 | [Raft replicates rows](871-rows.md) | stands |
| 872 | [A running pool rises one level](872-levels.md) | stands |
| 880 | [The wardens are a fixed list, and change it by a cold start](880-a-fixed-list-of-wardens.md) | stands |
| 900 | [One upgrade for three formats](900-one-upgrade-for-three-formats.md) | stands |
| 751 | [An upgrade sets a seat aside](751-an-upgrade-sets-a-seat-aside.md) | extended by 891 |
| 920 | [New jobs run while a server stays away after a cold start](920-new-jobs-beside-an-absent-server.md) | stands |
| 1100 | [A map says which maps it may have forgotten](1100-a-forgotten-map-stays.md) | stands |
| 1101 | [A close that gives up on a server leaves its group in the map](1101-a-failed-close-is-in-the-map.md) | stands |
| 1102 | [A server that is being formatted hides nobody](1102-a-format-hides-nobody.md) | stands |
| 1103 | [Five known issues: one fix, three limits, and a lack of room](1103-what-nobody-can-tell-apart.md) | stands |
| 1104 | [A list stayed with the index on a server that had just died](1104-a-list-stayed-with-a-silent-index.md) | stands |
| 1141 | [A slow server is timed from outside](1141-a-slow-server-is-timed-from-outside.md) | stands |
| 1121 | [A job's file changes nothing](1121-a-jobs-file-changes-nothing.md) | stands |

## C and Python

| No. | Decision | Status |
|---|---|---|
| 22 | [C handles are recorded in blocks that a thread takes whole](22-c-handles-in-blocks.md) | **gone**; see 330 |
| 73 | [A forked child is refused](73-a-forked-child-is-refused.md) | stands |
| 74 | [Warm calls through C touch no fresh memory](74-warm-calls-touch-no-fresh-memory.md) | stands |
| 75 | [Two bits for a handle](75-two-bits-for-a-handle.md) | **gone**; see 330 |
| 166 | [A warm grab touches few pages of memory](166-a-warm-grab-touches-five-pages.md) | stands; the target is missed through C |
| 167 | [A scattered return is one cache miss, so it must be short](167-a-return-is-one-cache-miss.md) | stands; the aim is missed |
| 236 | [A cold grab through C waits for its cache misses together](236-a-cold-grab-waits-for-its-misses-together.md) | stands; the aims are missed |
| 600 | [The command in the wheel](600-the-command-in-the-wheel.md) | stands |
| 601 | [An interrupt is an early deadline](601-an-interrupt-is-an-early-deadline.md) | stands |
| 602 | [Many puts in one call, and no copy under the GIL](602-many-puts-and-no-copy-under-the-gil.md) | stands |
| 87 | [Every Python object owns its value through one guarded handle](87-one-guarded-handle-for-python.md) | stands |
| 332 | [A closed parcel writer can be sealed](332-a-closed-writer-can-be-sealed.md) | stands |

## Engines

| No. | Decision | Status |
|---|---|---|
| | [Looking for Dask's next mix of two runs by machine](dask-random-jobs.md) | stands |
| 88 | [Dask's driver keeps the references to a shuffle's parcels](88-the-dask-driver-keeps-the-references.md) | **gone**; see 320 |
| 148 | [DataFusion and Dask carry on without the pool](148-engines-without-the-pool.md) | stands for DataFusion; Dask's part is **gone**; see 320 |
| 190 | [Spark keeps its own writers and reader, and the driver decides what is lost](190-spark-keeps-its-writers.md) | replaced by 430 for SQL |
| 191 | [A Spark task does not wait to hear that the pool is full](191-a-task-does-not-wait-for-a-full-pool.md) | its deadline is replaced by 240 |
| 192 | [Spark beside its own shuffle](192-spark-beside-its-own-shuffle.md) | several targets are missed |
| 240 | [An attack on the adapters for Spark, Dask and DataFusion](240-an-attack-on-the-engines.md) | five defects are fixed |
| 241 | [A Spark task waits for its upload, and that is most of the gap](241-a-task-waits-for-its-upload.md) | the target is missed |
| 320 | [A plug-in under Dask's own shuffle replaces our join](320-a-plug-in-under-dasks-shuffle.md) | stands |
| 430 | [SQL's rows go straight to the pool, and Spark's own writer is the way back](430-sql-rows-go-straight-to-the-pool.md) | stands |
| 431 | [Spark's times with the plug-in's own writer and reader](431-spark-with-its-own-writer.md) | met on one machine |
| 610 | [A scratch directory](610-a-scratch-directory.md) | stands |
| 640 | [A Dask barrier may run twice](640-a-barrier-may-run-twice.md) | stands |
| 680 | [Spark on separate machines](680-spark-on-separate-machines.md) | stands |
| 681 | [A review of the scratch directory](681-a-review-of-the-scratch-directory.md) | stands |
| 682 | [TPC-H on Spark, and Spark's versions](682-tpch-on-spark.md) | stands |
| 683 | [The scratch directory's times](683-the-scratch-directorys-times.md) | aims mostly missed |
| 684 | [The guides, from installed packages](684-the-guides-from-installed-packages.md) | stands |
| 830 | [The plug-in rolls later map stages back itself](830-spark-rolls-back-what-it-can.md) | stands |
| 831 | [A job that runs without the plug-in runs with it](831-a-job-that-runs-without-the-plug-in.md) | stands |
| 1140 | [A team is the start of a name](1140-a-team-is-the-start-of-a-name.md) | stands |
| 1142 | [Finished shuffles make room](1142-finished-shuffles-make-room.md) | stands |
| 1143 | [Outputs that do not fit](1143-outputs-that-do-not-fit.md) | stands |
| 1144 | [Overflow to a Hadoop path](1144-overflow-to-a-hadoop-path.md) | stands |
| 1282 | [A Spark job on the wire](1282-a-spark-job-on-the-wire.md) | stands |
| 1321 | [Spark across machines, with checksums and TLS](1321-spark-across-machines-with-checksums-and-tls.md) | the aims are missed |
| 1401 | [Dask's kept inputs get private names](1401-kept-inputs-get-private-names.md) | stands |

## Testing

| No. | Decision | Status |
|---|---|---|
| 10 | [Check every page, from only what clients saw](10-check-only-what-clients-saw.md) | tightened by 77 and 94 |
| 11 | [Simulate the shipped code, and check it after every step](11-simulate-the-shipped-code.md) | stands |
| 24 | [Each feared fault has a named test that proves that the fault struck](24-a-named-test-for-each-fault.md) | stands |
| 25 | [Model-check the hand-offs between threads, with loom](25-model-check-the-hand-offs.md) | stands |
| 33 | [Count lost pages only after every client has stopped](33-count-lost-pages-after-all-have-stopped.md) | stands |
| 77 | [What the checkers excuse](77-what-the-checkers-excuse.md) | stands |
| 169 | [A slow grab is excused only by its own wait for a core](169-a-slow-grab-is-excused-only-by-its-own-wait.md) | stands |
| 78 | [Faults that leave a process running](78-faults-that-leave-a-process-running.md) | stands |
| 94 | [Find the cause of every rare failure of the fault tests](94-why-the-fault-tests-failed.md) | stands |
| 155 | [Check for starvation, at the size of the real fleet](155-check-for-starvation.md) | stands |
| 156 | [The confirmed return is checked strictly again](156-the-confirmed-return-is-checked-strictly.md) | stands |
| 157 | [One launcher and one relay, and a test against circles between folders](157-one-launcher-and-one-relay.md) | stands |
| 158 | [Build first, then give each timed step cores of its own](158-the-tests-take-about-ten-minutes.md) | **gone**; see 360 |
| 360 | [Each check starts when its own build ends](360-each-check-starts-when-its-build-ends.md) | stands |
| 361 | [Planted bugs run from the ordinary build, at a pinned seed](361-one-build-for-the-planted-bugs.md) | stands |
| 200 | [An attack on groups, parcels and operations](200-an-attack-on-groups-and-operations.md) | its groups' entries and merged settings are **gone**; see 380 and 400 |
| 261 | [An attack on the bindings](261-an-attack-on-the-bindings.md) | one fixed |
| 262 | [A second attack on groups and operations](262-a-second-attack-on-groups.md) | its groups' entries and merged settings are **gone**; see 380 and 400 |
| 206 | [What the simulator found once the new refill policy had shifted its schedules](206-what-the-new-schedules-found.md) | its groups' entries are **gone**; see 400 |
| 212 | [A planted bug that never ended](212-a-planted-bug-that-never-ended.md) | stands |
| 232 | [A script for each late fix, and stray claims under a new client](232-a-script-for-each-late-fix.md) | stands |
| 247 | [The outsider must not wait for a core](247-the-outsider-must-not-wait-for-a-core.md) | stands |
| 252 | [Fault runs with few excuses](252-runs-with-few-excuses.md) | stands |
| 253 | [A campaign of seeds, and one script for the release](253-a-campaign-of-seeds-and-one-release-script.md) | stands |
| 254 | [What two million seeds found in returns, lossy links and crowds](254-what-two-million-seeds-found.md) | stands |
| 690 | [A campaign covers every scene, and what it found](690-a-million-seeds.md) | stands |
| 410 | [Plays replay the groups' faults](410-plays-replay-the-groups-faults.md) | stands |
| 550 | [The full check waits for its wardens, and a flood of returns is gathered in turns](550-the-full-check-and-a-flood-of-returns.md) | stands |
| 620 | [Planted bugs that needed luck](620-planted-bugs-that-needed-luck.md) | stands |
| 700 | [No circles, and one outsider](700-no-circles-and-one-outsider.md) | stands |
| 760 | [The tests on real processes follow the wardens' verdict](760-tests-follow-the-wardens-verdict.md) | stands |
| 770 | [The simulator runs whole wardens](770-the-simulator-runs-whole-wardens.md) | stands |
| 800 | [A second reading of the tests and limits that came with pleas](800-a-second-reading-of-pleas.md) | stands |
| 810 | [The planted bugs that outlived their scenes](810-planted-bugs-after-pleas.md) | stands |
| 643 | [A false leak, a large stack and uninitialised bytes](643-three-unchecked-suspicions.md) | stands |
| 915 | [The simulator's scenes, for wardens that come first](915-scenes-for-wardens-that-come-first.md) | stands |
| 925 | [The commands under the new control plane](925-the-commands-under-the-new-control-plane.md) | stands |
| 945 | [A second reading of the ported tests](945-a-second-reading-of-the-ported-tests.md) | stands |
| 1242 | [The seat that was never fenced was the simulator's fault](1242-the-seat-that-was-never-fenced.md) | stands |
| 1260 | [Judging time from a record](1260-judging-time-from-a-record.md) | stands |
| 1200 | [A late return that was none, and a forgery that missed](1200-a-late-return-that-was-none.md) | stands |
| 1281 | [Three tests that failed by chance](1281-three-tests-that-failed-by-chance.md) | stands |

## Benchmarks

| No. | Decision | Status |
|---|---|---|
| 20 | [Compare with the best Redis allocator that we can build](20-compare-with-the-best-redis.md) | stands |
| 80 | [A benchmark that sees uneven traffic](80-a-benchmark-that-sees-uneven-traffic.md) | stands |
| 97 | [Tidewell's fleet on many machines, and the 640 machines that we could not get](97-640-machines.md) | partly done |
| 98 | [Memory rises to its high-water marks](98-memory-rises-to-its-high-water-marks.md) | stands |
| 1040 | [Make Redis a fair peer, and mend three misleading figures](1040-a-fair-peer.md) | stands |
| 1320 | [Faults on separate machines](1320-faults-on-separate-machines.md) | two targets are missed |

## Names, layout and documents

| No. | Decision | Status |
|---|---|---|
| 39 | [Use the field's own words, and keep test code out of the product](39-vocabulary-and-layout.md) | stands |
| 220 | [Folders, typed ids, and what would not shrink](220-folders-ids-and-names.md) | stands |
| 245 | [The documents' examples are run, and their charts are drawn from logs](245-documents-that-are-checked.md) | stands |
| 246 | [A newcomer reads the documents](246-a-newcomer-reads-the-documents.md) | stands |
| 301 | [One file for each feature of a session](301-one-file-for-each-feature-of-a-session.md) | stands |
| 873 | [Plainer words for the control plane](873-the-fields-words.md) | stands |
| 1340 | [A manual with fewer topics, and no limit on words](1340-a-manual-for-a-newcomer.md) | stands |

## Bugs

Each file says how a bug showed, what caused it, how it was fixed, which test shows it, and what the fix cost.
The bugs that are still open, in whole or in part, are listed in [the README](../README.md#known-issues).

- [A test's train of pauses could give a client no core](bug-train-gave-a-client-no-core.md)
- [A client's watch on its pool file has two gaps](bug-watch-on-the-pool-file-has-gaps.md)
- [A failed calloc passes for a close](bug-failed-calloc-passes-for-a-close.md)
- [A pool file behind a link demanded TLS in vain](bug-linked-file-demanded-tls-in-vain.md)
- [A rack's return ran the leader out of files](bug-sweep-ran-the-leader-out-of-files.md)
- [Another job's puts put every rack in doubt](bug-other-jobs-puts-doubt-every-rack.md)
- [`accept-loss` promised whole groups in vain](bug-accept-loss-promised-whole-groups.md)
- [A deleted region on a hugetlbfs was lost at a stop](bug-deleted-huge-region-was-lost.md)
- [A drain took a running job's places](bug-drain-took-a-running-jobs-places.md)
- [A group without a name expired after an hour](bug-nameless-group-expired-early.md)
- [A guard had a tenth of a second in which to strike](bug-guard-struck-an-upgrade-too-late.md)
- [A join tied a group to another server](bug-join-tied-a-group-to-another-server.md)
- [A running client ignored its own file's demand for TLS](bug-client-ignored-its-demand-for-tls.md)
- [A test's relay took only the first dial](bug-relay-of-a-test-took-one-dial.md)
- [A test's set-up asked only once whether a new key had spread](bug-test-asked-once-for-a-new-key.md)
- [Background threads kept the workers from a core for seconds](bug-background-threads-starved-the-workers.md)
- [Between machines, a repair used an eighth of the link](bug-repairs-were-slow-between-machines.md)
- [One change of racks put every rack in doubt](bug-one-change-of-racks-doubted-all.md)
- [The history check took a seal in doubt for an odd error](bug-judge-did-not-know-a-seal-in-doubt.md)
- [The stand-in's node could meet a guard's port](bug-wildcard-port-among-the-guards.md)
- [A leaving Dask worker failed the readers of its overflow](bug-dask-leaving-worker-failed-a-reader.md)
- [A drain was refused for pairs that had been freed](bug-drain-was-refused-for-freed-pairs.md)
- [A healthy client read its pool file unasked](bug-client-read-its-file-unasked.md)
- [A new command made wardens of level 13 panic](bug-new-command-crashed-wardens-of-level-13.md)
- [A relayed command was refused after a change of key](bug-relay-was-refused-after-a-change-of-key.md)
- [Added wardens hid a cut-off majority from `warden remove`](bug-added-wardens-hid-a-cut-off-majority.md)
- [After a short stall, an added server got the default lease](bug-added-server-got-the-defaults-after-a-stall.md)
- [Notes go unread when the wardens reach different servers (open)](bug-notes-go-unread.md)
- [Ordinary joins passed for a rollback](bug-joins-passed-for-a-rollback.md)
- [Renaming Dask's spilled inputs killed or stalled their worker](bug-dask-rename-read-spilled-inputs.md)
- [`key add` wrote a file that level 13 could not read](bug-key-add-locked-level-13-out.md)
- [A job's `FileSystem.closeAll()` closed the overflow's client](bug-spark-job-closed-the-overflows-client.md)
- [After an early clean-up, a running reader's result mixes two runs](bug-spark-running-reader-mixes-two-runs.md)
- [An executor's own pause counted as a silent overflow path](bug-spark-pause-counted-as-a-silent-overflow.md)
- [A caller that asked every 0.6 s waited for 1.2 s](bug-first-debt-waited-for-a-tick.md)
- [A client lost one lease while it renewed the others](bug-renewing-client-lost-a-lease.md)
- [A client that lacked only its link to the leader could use no group](bug-client-needed-its-link-to-the-leader.md)
- [A deposed leader lowered a server's mark](bug-deposed-leader-lowered-a-mark.md)
- [A drain silently stopped all puts of pairs](bug-drain-stopped-puts-of-pairs.md)
- [A drain that lacked room advised an eviction](bug-stuck-drain-advised-an-eviction.md)
- [A finished query's broadcast failed a later one](bug-spark-garbage-broadcast-failed-a-query.md)
- [A fleet that starts in a stall recovers late (open)](bug-fleet-recovers-late-from-a-stall.md)
- [A flipped bit in a holder word hid a running member](bug-flipped-holder-word-hid-a-member.md)
- [A flipped bit in a seat's counters passed for a restore](bug-flipped-counter-passed-for-a-restore.md)
- [A flipped bit in a share's word ended a group](bug-flipped-share-word-ended-a-group.md)
- [A flipped bit in the extent shortened a list](bug-flipped-extent-shortened-a-list.md)
- [A flipped bit in the settings word hid a server's free pages](bug-flipped-settings-word-hid-free-pages.md)
- [A format of blank servers needed the pool's settings again](bug-format-needed-the-settings-again.md)
- [A group that its job had left never expired after `upgrade --lost`](bug-joined-group-awaited-a-lost-server.md)
- [A guard paused its client too early](bug-guard-paused-its-client-too-early.md)
- [A half-freed pair left the list and came back](bug-half-freed-pair-returned-to-the-list.md)
- [A killed driver's files stay on the overflow path](bug-spark-killed-drivers-files-stay.md)
- [A nearly full map stopped every repair](bug-full-map-stopped-every-repair.md)
- [A new key made each client dial every server](bug-new-key-dialled-every-server.md)
- [A new leader evicted nobody beside a silent server](bug-new-leader-evicted-nobody.md)
- [A node stopped although it could not write its region back](bug-node-stopped-without-its-region.md)
- [A node's short lives added up against a distant client](bug-short-lives-added-up.md)
- [A parcel with a lost leaf gave `Busy` without a leader](bug-lost-leaf-needed-a-leader.md)
- [A paused client can trust a retired key (open)](bug-paused-client-trusts-a-retired-key.md)
- [A rebuild forgets the name of a group that has no label](bug-rebuild-forgets-groups-without-labels.md)
- [A rebuild forgot a longer keep time](bug-rebuild-forgot-a-longer-keep-time.md)
- [A rebuild revived an ended group, and then ended it under its next job](bug-rebuild-revived-an-ended-group.md)
- [A removed server's parcels gave `Busy` beside any silent server](bug-unrelated-outage-hid-a-loss.md)
- [A repair freed the pages of intact parcels](bug-repair-freed-intact-parcels.md)
- [A repeated Python `write` appended its bytes twice](bug-python-repeated-write.md)
- [A running client did not follow its pool file](bug-client-did-not-follow-its-file.md)
- [A scratch directory started under a timeout that could cost every file](bug-scratch-started-under-a-fuse-timeout.md)
- [A server that was converted late got the default lease](bug-late-upgrade-got-the-default-lease.md)
- [A server's loss cancelled a Dask job whose persisted step was still running](bug-dask-dropped-the-input-of-a-pending-step.md)
- [A sick server stranded room for pairs](bug-sick-server-stranded-room-for-pairs.md)
- [A silent overflow path hung Spark's queries](bug-spark-silent-overflow.md)
- [A team was refused when the wardens returned](bug-team-was-refused-when-the-wardens-returned.md)
- [A transparent proxy's end passed for its client's](bug-proxy-passed-for-its-client.md)
- [A trial pool's region ended a real lease](bug-trial-pool-ended-a-lease.md)
- [A warden refused to start at its machine's secondary address](bug-warden-refused-a-secondary-address.md)
- [A warden's metrics used up its files](bug-metrics-used-up-a-wardens-files.md)
- [A wide Spark task's index filled its heap](bug-spark-index-filled-the-heap.md)
- [An older pool file failed after a number had gone to another machine](bug-older-file-after-a-renumbering.md)
- [An original undid seals and frees on its copy](bug-original-undid-work-on-an-assumed-copy.md)
- [Any team's client can close another team's group](bug-other-team-closes-a-group.md)
- [Beside a drain, no repair or other drain counted as ended](bug-drain-kept-a-repair-open.md)
- [Beside dead waiters, the only asker got a trickle](bug-fed-client-never-skipped-dead-waiters.md)
- [Copies stayed uncounted after a warden's move](bug-copies-stayed-uncounted.md)
- [Dask's kept inputs met later scatters of the same names, in three more ways](bug-dask-kept-inputs-met-later-scatters.md)
- [Empty shares stopped a repair](bug-empty-shares-stopped-a-repair.md)
- [Every job could change an upgraded pool, and a leaked operator's key stayed valid](bug-every-job-could-change-the-pool.md)
- [Four deaths of executors with caches aborted a stage](bug-spark-deaths-used-up-a-stages-attempts.md)
- [Groups expired after an upgrade that was interrupted at its very end](bug-groups-expired-before-an-upgrades-report.md)
- [Guards that could fail by chance](bug-guards-that-could-fail-by-chance.md)
- [Lists needed an index that reads could do without](bug-list-needed-the-latest-index.md)
- [Long lists and frees never ended during a drain](bug-long-calls-never-ended-in-a-drain.md)
- [No command compared the wardens' keys with its own](bug-wardens-keys-were-never-compared.md)
- [One lost probe hid a paused client's end](bug-lost-probe-hid-an-end.md)
- [Puts failed at a server that the leader lacked](bug-puts-failed-at-a-server-that-the-leader-lacked.md)
- [Python reported a loss for a seal that may have succeeded](bug-python-seal-reported-a-loss.md)
- [Servers from number 255 on admitted nobody behind NAT](bug-high-numbers-behind-nat.md)
- [Spark refused a union for the results of its other branch](bug-spark-refused-an-unrelated-union.md)
- [Spark released an executor that had a shuffle's only files](bug-spark-released-an-executor-with-files.md)
- [Spark's driver kept a record of every reduce task](bug-spark-driver-kept-every-reader.md)
- [Teammates each took the room without a leader](bug-teammates-each-took-the-room-without-a-leader.md)
- [The overflow shared Hadoop's cached client with the job](bug-spark-overflow-client.md)
- [Wardens that were removed while they were only cut off went on deciding](bug-removed-wardens-went-on-deciding.md)
- [Wardens whose pool file hung never watched a new server](bug-hung-pool-file-blinded-the-wardens.md)
- [`doctor` advised a format that the wardens were about to do](bug-doctor-advised-a-needless-format.md)
- [`doctor` and `server add` waited for a silent server again and again](bug-doctor-waited-for-a-silent-server.md)
- [`group end` advised a repeat that ended the next job's group](bug-group-end-advised-a-repeat.md)
- [`warden add` succeeded although every warden had refused it](bug-refused-warden-add-succeeded.md)
- [`warden remove` failed when it was repeated](bug-repeated-warden-remove-failed.md)
- [A plain P2P shuffle kept an input's first rows](bug-dask-p2p-kept-an-inputs-first-rows.md)
- [Spark missed some results that had a lost cache's rows](bug-spark-gave-up-sound-outputs.md)
- [A JVM's second Spark context read a file with the first one's index](bug-spark-second-context-read-a-stale-index.md)
- [A Spark task's wait for room renewed itself](bug-spark-wait-for-room-renewed-itself.md)
- [A barrier stage ran in part, and hung](bug-spark-barrier-stage-ran-in-part.md)
- [A few readers of a large pool choked themselves](bug-readers-choked-themselves.md)
- [A format that was refused had already erased the pool](bug-refused-format-had-erased-the-server.md)
- [A free during a drain never ended](bug-free-waited-for-an-emptied-server.md)
- [A killed freer that had no seat leaked its parcel](bug-freer-without-a-seat.md)
- [A parcel that was `Gone` came back](bug-gone-parcel-came-back.md)
- [A read after a task's end passed for a damaged block](bug-spark-late-read-blamed-the-executor.md)
- [A read of many parcels outlasted its timeout](bug-read-of-many-parcels-outlasted-its-timeout.md)
- [A round of moves left no room for its own index](bug-round-used-up-its-index-room.md)
- [A server counted as swept while an ended group had strays there](bug-sweep-passed-an-ended-group.md)
- [A server's loss cancelled a Dask job whose input had been scattered and persisted](bug-dask-dropped-a-persisted-input.md)
- [A short cut cost running clients their leases in a large pool](bug-cut-cost-leases-in-a-large-pool.md)
- [A writer on a drained server reported its lost lease for ever](bug-writer-reported-a-loss-for-ever.md)
- [After a reconnect, a submitted write landed in another process's pages](bug-late-write-after-a-reconnect.md)
- [After a recover, repairs stopped and lists left out living pairs](bug-repairs-stopped-after-a-recover.md)
- [After a server's loss, a Dask job swapped rows that the program had read](bug-dask-swapped-rows-that-were-read.md)
- [After an early clean-up, Spark mixed two runs of a shuffle](bug-spark-clean-up-forgot-the-sums.md)
- [Clients that had kept asking kept returned pages for seconds](bug-idle-clients-kept-returned-pages.md)
- [Confirmed pairs hid on two covered servers](bug-pairs-hid-on-two-covered-servers.md)
- [Copying the pool file made Dask call a sound shuffle lost](bug-dask-copy-of-the-pool-file-lost-a-shuffle.md)
- [Dask took an unchanged masked array for other rows](bug-dask-refused-an-unchanged-masked-array.md)
- [Dask took one run's digests for proof about another](bug-dask-trusted-another-runs-digests.md)
- [Empty puts failed beside an empty server](bug-empty-put-stayed-with-a-full-table.md)
- [Groups expired while an interrupted upgrade waited](bug-groups-expired-in-an-interrupted-upgrade.md)
- [Intact groups became `PartlyLost` after an addition, or beside emptied servers](bug-intact-groups-became-partly-lost.md)
- [Listed pairs vanished with one server](bug-listed-pair-had-one-root.md)
- [Many groups that ended together never ended](bug-many-groups-never-ended.md)
- [One Dask worker with an old key made every shuffle run twice](bug-dask-one-worker-restarted-every-shuffle.md)
- [Spark kept outputs that had got a lost shuffle's rows from the cache](bug-spark-cache-readers-made-no-claim.md)
- [Spark's outputs outlived the cached block that they were made from](bug-spark-outputs-outlived-their-cache.md)
- [The advised format after a power cut reset the pool's lease and seats](bug-format-reset-the-lease.md)
- [The lab left overloaded clients out of its share of misses](bug-lab-left-overloaded-clients-out.md)
- [The loser of a speculative race failed a Spark query](bug-spark-loser-of-a-race-failed-a-query.md)
- [The loss of a lingering manifest ran a finished Dask job's inputs again](bug-dask-lost-manifest-repeated-a-job.md)
- [With no fault, a Dask job got the previous batch's rows](bug-dask-worker-ignored-a-new-scatter.md)
- [With no fault, a second Dask query on scattered data was cancelled](bug-dask-second-query-was-cancelled.md)
- [`except keelring.LostError` did not catch a Dask job's loss](bug-dask-wrapped-its-losses.md)
- [`group end ""` ended a running job's group](bug-empty-name-ended-other-groups.md)
- [`key add` on an outdated file admitted a retired key again](bug-key-add-on-an-outdated-file.md)
- [`key for-jobs` overwrote another pool's file](bug-for-jobs-overwrote-another-pools-file.md)
- [`status` said that no copy was lacking, and one rack's loss took pairs](bug-status-hid-pairs-in-one-rack.md)
- [A blank stand-in shut the real region out](bug-stand-in-shut-the-region-out.md)
- [A client that was out of files lost its pages to a node's pause](bug-out-of-files-at-a-node-pause.md)
- [A copy that was taken after a crash was served](bug-copy-of-a-crash-was-served.md)
- [A drain made pairs depend on one rack](bug-index-left-a-drained-rack.md)
- [A failed name lookup cost a lease](bug-failed-lookup-cost-a-lease.md)
- [A forgotten member lost its group](bug-forgotten-member-lost-its-group.md)
- [A format founded an empty pool beside one of format 7](bug-format-founded-a-pool-beside-format-7.md)
- [A group ended before one lease](bug-group-ended-before-one-lease.md)
- [A keep time missed its member's return](bug-keep-time-missed-a-return.md)
- [A late request undid a finished upgrade](bug-late-request-undid-an-upgrade.md)
- [A log that nobody read stopped a node or a warden](bug-unread-log-stopped-a-service.md)
- [A new vote acknowledged entries that were not on the disk](bug-vote-overtakes-an-append.md)
- [A node with a current region stayed out](bug-current-region-stayed-out.md)
- [A pair was gone or freed, and was then read whole](bug-freed-pair-came-back.md)
- [A put with two copies called an empty pool full](bug-empty-pool-was-called-full.md)
- [A repair never ended in a full pool](bug-repair-waited-in-a-full-pool.md)
- [A repair stuck at one full table](bug-repair-stuck-at-a-full-table.md)
- [A retired key was still trusted](bug-retired-key-was-still-trusted.md)
- [A running member behind a cut lost its parcels](bug-member-behind-a-cut-lost-its-parcels.md)
- [A scratch directory waited for ever](bug-scratch-waited-for-ever.md)
- [A server that was added again forgot its rack](bug-grown-server-forgot-its-rack.md)
- [A server that was removed by force went on confirming puts](bug-removed-server-confirmed-puts.md)
- [A short deadline outran a team's limit](bug-short-deadline-outran-a-teams-limit.md)
- [A silent server kept a team full](bug-silent-server-kept-a-team-full.md)
- [A stream's second copy was not restored, and streams blocked a drain](bug-streams-were-not-repaired.md)
- [A warden was healthy before it had the log or its vote](bug-healthy-warden-has-not-caught-up.md)
- [An upgrade lost a group named `keelring:indexes`](bug-upgrade-lost-a-group-named-like-the-indexes.md)
- [Calls on a stream took many times their deadline](bug-stream-calls-outlasted-their-deadlines.md)
- [Calls that failed or were refused still changed things](bug-failed-calls-changed-things.md)
- [One lost seat ended a paused member's group](bug-one-lost-seat-ended-a-group.md)
- [Python's `writelines` stored wrong bytes](bug-writelines-stored-wrong-bytes.md)
- [The library freed parcels that a list had shown, and dropped an interrupted free](bug-listed-parcels-were-freed.md)
- [The original of a region was served after its copy](bug-original-served-after-its-copy.md)
- [The wardens formatted a server whose volume was late](bug-late-volume-was-formatted.md)
- [Three commands believed a replaced region](bug-commands-believed-a-replaced-region.md)
- [Two running wardens of three had no leader](bug-two-running-wardens-have-no-leader.md)
- [Unread servers vouched for a warden's old disk](bug-unread-servers-vouch-for-an-old-disk.md)
- [Wardens stayed out after a power cut, an early start or a flipped bit](bug-wardens-stay-out-after-a-restart.md)
- [`group end` confirmed an end that it ignored](bug-group-end-confirmed-what-it-ignored.md)
- [`server add` ignored its flags for a member](bug-server-add-ignored-its-flags.md)
- [`status` printed a client's control codes](bug-status-printed-control-codes.md)
- [`upgrade` called a restarted node lost](bug-upgrade-called-a-restarted-node-lost.md)
- [Abandoned readers kept their rows on Spark's heap](bug-spark-abandoned-readers-keep-rows.md)
- [One executor that was cut off aborted a Spark job in a large pool](bug-spark-cut-executor-in-large-pool.md)
- [Short silences kept a dead job's group](bug-short-silences-kept-a-dead-group.md)
- [Dask repeated finished writes after a server's reboot](bug-dask-repeated-finished-writes.md)
- [A new Dask query gave stale rows](bug-dask-stale-rows.md)
- [A node wiped the only copy of a region](bug-node-wiped-the-only-copy.md)
- [Python aborted at its exit](bug-python-aborts-at-exit.md)
- [A scratch directory discarded intact files](bug-scratch-discarded-intact-files.md)
- [A scratch directory dropped its ACL](bug-scratch-dropped-its-acl.md)
- [Abandoned readers used up Spark's memory](bug-spark-abandoned-readers.md)
- [`audit --repair` could wait for ever in silence](bug-repair-waits-for-ever.md)
- [`evict` said that the pages were back although a server did not answer](bug-evict-beside-a-silent-server.md)
- [`keelring up` wrote its key into another user's file](bug-planted-pool-file.md)
- [A batch of reads took two deadlines](bug-batch-took-two-deadlines.md)
- [A broken session left a group's count too low](bug-broken-session-miscounts-a-group.md)
- [A C++ page that was destroyed during a submitted transfer was never returned](bug-cpp-page-destroyed-in-a-transfer.md)
- [A client kept a page for a store that it had refused](bug-refused-store-kept-a-page.md)
- [A client's first scan cost its lease](bug-first-scan-cost-a-lease.md)
- [A command removed the successor of its server](bug-command-struck-the-next-machine.md)
- [A confirmed return threw a refill back](bug-flush-threw-a-refill-back.md)
- [A crowd kept its stopped waiters on the list](bug-crowd-kept-its-stopped-waiters.md)
- [A crowd read the whole ring as it ran dry](bug-crowd-read-the-whole-ring.md)
- [A damaged parcel was called gone](bug-damaged-open-parcel-was-gone.md)
- [A distant warden gave a large ledger back late](bug-distant-warden-reclaims-late.md)
- [A failed seal in Python said to try again, although its bytes were gone](bug-python-seal-says-to-try-again.md)
- [A forked child hung on a handle whose client was closing](bug-handle-in-a-forked-child-hangs.md)
- [A full tmpfs stopped grabs, returns and reads](bug-full-tmpfs-stops-the-allocator.md)
- [A grab waited for a far server although a near one had pages](bug-grab-waited-for-the-far-server.md)
- [A driver's detour hid a silent server](bug-detour-hid-a-silent-server.md)
- [A group did not end while every seat was held](bug-group-ends-without-a-seat.md)
- [A client's transfers on many channels starved its renewals](bug-many-channels-starved-renewals.md)
- [A key was retired while a client that needed it was away](bug-key-retired-while-a-client-was-away.md)
- [A long lease cannot be timed to within 5 s](bug-drift-of-a-long-lease.md)
- [A mistaken command shut all clients out of a node behind a tunnel](bug-direct-client-renames-a-node.md)
- [A narrow link to several servers cost a first lease](bug-narrow-link-to-several-servers.md)
- [A node served a region that others could read](bug-region-that-others-could-read.md)
- [A node that knew its number admitted a handshake for any address](bug-number-admits-any-address.md)
- [A node with stuck threads evicted idle clients](bug-stuck-listener-evicts-clients.md)
- [A paced read ignored its first pieces until its last was answered](bug-paced-pieces-left-unpolled.md)
- [A paused client looked like a caller that asks seldom](bug-pause-looked-like-a-seldom-caller.md)
- [A power cut undid a change of the pool file](bug-pool-file-lost-in-a-power-cut.md)
- [A quoted key, terminal escapes, and a lock that anybody could hold](bug-three-small-leaks.md)
- [A recount missed two moves that cancel out](bug-recount-missed-two-moves.md)
- [A removed node that was only paused said that its successor's parcels were gone](bug-paused-node-denied-its-successors-parcels.md)
- [A renewal hid the pages of a take](bug-renewal-hid-a-take.md)
- [A repair hid lost parcels](bug-repair-hides-lost-parcels.md)
- [A replaced server made parcels seem gone](bug-replaced-server-says-gone.md)
- [A replaced server was shown as up](bug-replaced-server-was-shown-as-up.md)
- [A lapse lost parcels that had to stay](bug-lapses-lost-living-parcels.md); lapses are **gone**
- [A name goes back to an earlier group](bug-name-goes-back.md)
- [An earlier namespace vouched for an old copy](bug-old-namespace-vouched-for-a-copy.md)
- [A restarted node answered for parcels before it had caught up](bug-stale-node-answers-for-parcels.md)
- [A restored server answered from its old state](bug-restored-server-answered.md); its witnesses are **gone**
- [A link that has become longer slows transfers](bug-longer-link-slows-transfers.md)
- [A retired key opened a session, and kept a channel](bug-retired-key-opened-a-session.md)
- [A retired key's session lived on under another client's name](bug-borrowed-keyring-name.md)
- [A searcher could free a live part whose stamp had come round](bug-searcher-trusts-an-old-stamp.md)
- [A session survived a restore](bug-session-survived-a-restore.md); its witnesses are **gone**
- [A slower server with all the free pages was not kept in reserve](bug-slower-server-not-in-reserve.md)
- [A Spark driver whose group had ended did not join again](bug-spark-driver-does-not-rejoin.md)
- [A stranger got a session by passing on a client's handshake](bug-relayed-handshake.md)
- [A stranger on a relay's port held a node's files](bug-stranger-held-a-relayed-nodes-files.md)
- [A stranger played a stopped server](bug-stranger-played-a-server.md)
- [A stray region spoke for its server](bug-stray-region-spoke-for-its-server.md)
- [A stray unfinished format ended leases, and a slow clock spoiled a format](bug-stray-format-ended-leases.md)
- [A single returned page stayed away for about four seconds](bug-single-return-kept-for-seconds.md)
- [A returned page stayed away for 2.3 s in a long shortage](bug-late-return-in-a-long-shortage.md)
- [A train of pauses cost a client its lease or its group](bug-trains-of-pauses.md)
- [On simulated RDMA, a pause just before a renewal ends an idle client's session](bug-train-just-before-a-renewal.md)
- [A watcher that was paused or distant stopped watching](bug-slow-scans-passed-for-a-busy-link.md)
- [A stand-in was dialled without a pause](bug-stand-in-dialled-without-a-pause.md)
- [A warden missed the replacement of its last server](bug-warden-missed-a-replacement.md)
- [A write to a page that had memory got `NoSpace`](bug-no-space-for-a-written-page.md)
- [An addition gave a healthy server's number away](bug-addition-took-a-healthy-servers-number.md)
- [An empty put failed during a node's restart](bug-empty-put-in-a-restart.md)
- [An evicted client was told to try again](bug-evicted-client-joins.md)
- [An idle client kept the last page](bug-idle-client-keeps-the-last-page.md)
- [Below 1 Mbit/s, a client's own work cost its lease](bug-very-narrow-links.md)
- [Callers starved that asked seldom, or from far away](bug-seldom-and-distant-callers-starve.md)
- [Calls on parcels overran their deadline by up to a second](bug-parcel-calls-overrun-their-deadline.md)
- [Connections from port 0 took a node down](bug-connections-from-port-zero.md)
- [Copies of a client's first message kept a node busy](bug-replayed-hello-stalls-a-node.md)
- [Crashes of busy clients used up the ledger space](bug-crashes-fill-the-ledger-space.md)
- [First messages from before a restart kept clients out of a busy node](bug-old-first-messages-fill-a-node.md)
- [Flushes starved a waiting grab](bug-flushes-starve-a-waiting-grab.md)
- [Grabs were refused beside the backlog of a slow server](bug-backlog-of-a-slow-server.md)
- [Idle clients kept a part of each flood of pages](bug-idle-clients-kept-a-flood.md)
- [Many calls at once cost their client its lease](bug-calls-hold-renewals-back.md)
- [Many deaths in a row make pages late](bug-many-deaths-in-a-row.md)
- [Many small parcels came back late](bug-small-parcels-came-back-late.md)
- [On a narrow link, a reclaim cost its reclaimer's lease](bug-reclaims-on-a-narrow-link.md)
- [On a narrow link, a searcher starved the client's calls](bug-searcher-starved-the-calls.md)
- [An early executor killed a starting Spark application](bug-spark-early-executor.md)
- [Two builds had different layouts under one version, and a warden wrote into pages](bug-two-layouts-under-one-version.md)
- [One damaged output aborted a Spark job](bug-spark-damaged-output.md)
- [One panic of the application's logger cost a client its pages, and nobody told it](bug-logger-panic-ends-a-driver.md)
- [One read failed a whole batch](bug-one-read-failed-a-batch.md)
- [One server vouched alone, although it had missed a change](bug-one-server-vouched-alone.md)
- [One wrong region destroyed a whole pool](bug-region-of-a-namesake-pool.md)
- [Pages that were returned singly came one by one](bug-single-returns-come-one-by-one.md)
- [Parts outlived the server of their root](bug-parts-outlive-their-root.md)
- [Python's `read_parcels` aborted the interpreter when memory was short](bug-python-aborts-without-memory.md)
- [Recovery took 30 s when many reclaimers died once](bug-reclaims-wait-behind-resting-ones.md)
- [Removals left the pool file wrong](bug-removals-left-the-pool-file-wrong.md)
- [Returns waited behind takes and frees](bug-returns-behind-other-pages.md)
- [Rewriting the pool file dropped its access list, and could record an older limit](bug-pool-file-rewritten-wrongly.md)
- [Running programs took another pool's key](bug-key-of-a-namesake-pool.md)
- [Servers that had heard half of a command vouched for a region that was given up](bug-half-a-command-was-enough-to-vouch.md)
- [Six faults that were seen once, or only read](bug-six-doubts.md)
- [Spark aborted a wide join after all four servers were lost](bug-spark-wide-join-after-pool-loss.md)
- [Spark's plug-in removed outputs while the scheduler might be adding them up](bug-spark-removed-outputs-beside-the-scheduler.md)
- [Strangers made a nearly full node end its sessions](bug-strangers-filled-a-busy-node.md)
- [The checkers excused more than the promises do](bug-checks-that-excused-too-much.md)
- [The list of surviving parcels named lost parcels](bug-surviving-list-named-lost-parcels.md)
- [The pages of a dead sealer or freer stayed until the group ended](bug-dead-sealers-and-freers.md)
- [The second of two killed formats lent at once](bug-second-killed-format-lent-untold.md)
- [The simulator took a client's word that it had poisoned a server](bug-poisoning-was-not-checked.md)
- [The versions of the format and the wire did not rise](bug-versions-did-not-rise.md)
- [The wait list counted a waiter that never was](bug-waiter-that-never-was.md)
- [Two commands destroyed a server that they knew by another address](bug-member-under-another-address.md)
- [Two commands that were killed could not be run again](bug-killed-commands-needed-a-warden.md)
- [Waiters that had stopped held returned pages back](bug-stopped-waiters-hold-pages.md)
- [With `--batch 4096`, a commit could exceed a work list](bug-largest-batches-break-the-session.md)
- [Without the keep-alive, some RDMA transfers needed the node's process](bug-rdma-transfers-need-the-node.md)
- [A Rust program's blocked logger cost it its leases](bug-blocked-logger-costs-leases.md)
- [A cloned machine passed for a reboot](bug-cloned-machine-passed-for-a-reboot.md)
- [A flipped bit in a parcel was read as data](bug-damaged-parcels-were-read.md)
- [Closes that waited held up a new Dask shuffle](bug-dask-closes-held-up-a-shuffle.md)
- [Dask decoded and unpickled altered bytes](bug-dask-decoded-altered-bytes.md)
- [Padding made equal arrays count as other rows in Dask](bug-dask-digested-padding.md)
- [Some partitions of a Dask join gave task keys for rows](bug-dask-join-gave-keys-for-rows.md)
- [A Dask job got the rows of an earlier batch](bug-dask-kept-an-earlier-batch.md)
- [A reboot mixed two runs of a random split in Dask](bug-dask-reboot-mixed-a-split.md)
- [Without a pool, a dead worker made Dask repeat finished writes](bug-dask-repeated-writes-without-a-pool.md)
- [Dask mixed two runs of a source, or repeated writes to avoid that](bug-dask-reruns-mixed-or-repeated.md)
- [A second loss repeated the writes of a Dask shuffle that had left the pool](bug-dask-second-loss-repeated-writes.md)
- [A Dask worker waited one timeout for each of its threads](bug-dask-threads-repeated-a-failed-join.md)
- [A distant leader never ends a drain beside many refusing hosts](bug-distant-leader-never-ends-a-drain.md)
- [A drain moved roots onto a server that was being removed](bug-drain-moved-roots-onto-a-removed-server.md)
- [The reboot of a drained server was reported as a loss](bug-drained-server-reported-a-loss.md)
- [An earlier holder of a node's port got a report](bug-earlier-holder-of-a-port-got-a-report.md)
- [Two seeds gave a page twice, and a panic](bug-forged-batch-panicked-the-simulator.md)
- [One full file system held up a stream's repair](bug-full-file-system-stops-a-streams-repair.md)
- [No copy was restored while clients had all the seats](bug-full-seats-stopped-every-repair.md)
- [After a drain beside a full server, pairs depended on one rack](bug-full-server-counted-as-a-rack.md)
- [A harmless removal flagged every new group](bug-harmless-removal-flagged-new-groups.md)
- [A Python read that raised at a signal had moved on](bug-interrupted-read-skips-bytes.md)
- [A client that its node kept out lost its lease after a minute](bug-kept-out-client-lost-its-lease.md)
- [No verdict of a known issue's test could fail CI](bug-known-issues-could-not-fail-ci.md)
- [A client at its limit never repaired its streams](bug-limit-stops-a-streams-repair.md)
- [A list missed a put that had timed out](bug-list-misses-a-timed-out-put.md)
- [A list of pairs waited for a server that it did not need](bug-list-waited-for-a-twin.md)
- [The Kubernetes manifest lost a node's pages with its pod](bug-manifest-lost-pages-with-a-pod.md)
- [A moved parcel passed for gone under a map that had gone back](bug-moved-parcel-passed-for-gone.md)
- [Moved parcels were lost with their index](bug-moved-parcels-went-with-their-index.md)
- [Wardens on old disks forgot what they had confirmed](bug-old-disks-forgot-confirmed-decisions.md)
- [An index from before a power cut damaged new parcels](bug-old-index-damaged-new-parcels.md)
- [An older region under a late volume cost the real one](bug-older-region-under-a-late-volume.md)
- [An open pair could not be read after its twin had moved](bug-open-pair-misses-its-twins-move.md)
- [An original was served after its copy](bug-original-was-served-after-its-copy.md)
- [A pair that was put just after a declaration lay in one rack](bug-pair-put-after-a-rack-declaration.md)
- [The remedy that was printed for one server destroyed the pool](bug-printed-remedy-destroyed-the-pool.md)
- [The probes failed for an added node](bug-probe-failed-for-an-added-node.md)
- [Old regions were served, and current ones stayed out](bug-proof-of-a-later-run-was-ignored.md)
- [A removal trusted an original whose copy had the parcels](bug-removal-trusted-a-superseded-original.md)
- [A replaced copy was read after its parcel's free](bug-replaced-copy-outlived-its-free.md)
- [The write-back of a deleted region gave up for lack of room](bug-rescue-gave-up-for-lack-of-room.md)
- [A restore that no hypervisor reports](bug-restore-that-nobody-reports.md)
- [A server whose number was taken lost its rack](bug-returning-server-lost-its-rack.md)
- [A large seal failed on a narrow link](bug-seal-failed-on-a-narrow-link.md)
- [A slow disk kept a restarted warden out](bug-slow-disk-kept-a-restarted-warden-out.md)
- [A slow server held up a repair](bug-slow-host-held-up-a-repair.md)
- [One slow server held up a stream's repair](bug-slow-server-holds-up-a-streams-repair.md)
- [A deeply linked value ended Spark's JVM](bug-spark-digest-overflowed-the-stack.md)
- [A lost server made Spark lose and repeat rows](bug-spark-mixed-two-runs-of-a-map-task.md)
- [An offset skipped the wrong rows in a full pool](bug-spark-offset-skipped-the-wrong-rows.md)
- [A node's start deleted a user's file](bug-start-deleted-a-users-file.md)
- [A stranger kept a distant client from the wardens](bug-stranger-kept-a-client-from-the-wardens.md)
- [An upgrade of format 11 gave jobs no time to return](bug-upgrade-gave-no-grace.md)
- [`upgrade --lost` left a group silently empty](bug-upgrade-hid-a-lost-group.md)
- [An upgraded parcel table never grew](bug-upgraded-table-never-grew.md)
- [A member that woke up unseen lost its group](bug-woken-member-lost-its-group.md)
- [Submitted transfers failed while blocking calls had all the channels](bug-blocking-calls-had-all-the-channels.md)
- [`keelring_connect` hung in a constructor, and crashed beside thread-local data](bug-connect-in-unusual-c-programs.md)
- [Dask's digest failed on a far date](bug-dask-digest-failed-on-a-far-date.md)
- [Dask mixed a source's second and third runs](bug-dask-mixed-a-second-and-a-third-run.md)
- [DataFusion's flush failed a query on an old notice](bug-datafusion-flush-gave-an-old-notice.md)
- [A discarded copy was never restored](bug-discarded-copy-was-never-restored.md)
- [`doctor` passed a server that the leader could not reach](bug-doctor-missed-the-leaders-cut.md)
- [A writer on a draining server called the pool empty](bug-drained-writer-called-the-pool-empty.md)
- [An evicted client came back through a server that had missed its eviction](bug-forgotten-eviction-missed-a-server.md)
- [A forgotten member that reached no warden lost its group](bug-forgotten-member-reached-no-warden.md)
- [Late volumes showed an older pool](bug-late-volumes-showed-an-older-pool.md)
- [Two short pauses cost a lease, if the one list between them renewed nothing](bug-list-without-a-renewal-wasted-a-run.md)
- [A server that had moved came back without its rack](bug-moved-server-lost-its-rack.md)
- [An interrupted seek had moved](bug-python-interrupted-seek-had-moved.md)
- [A changed route outlived its server](bug-route-outlived-its-server.md)
- [A crashed client held up every keep time](bug-sleeper-held-up-later-groups.md)
- [Spark's digest took other rows for the same](bug-spark-digest-took-other-rows-for-the-same.md)
- [An adaptive plan skipped the rows of a repeated map task](bug-spark-plan-skipped-a-repeats-rows.md)
- [A straggling map task replaced an output that was half read](bug-spark-straggler-replaced-a-read-output.md)
- [Three loose ends of added and removed servers](bug-three-loose-ends-of-servers.md)
- [A writer, or a put in a large pool, got a false `TableFull`](bug-writer-met-a-full-table.md)
- [A cold start beside a blank server flags groups that had nothing there](bug-cold-start-reports-an-unused-servers-loss.md)
- [A dead freer holds up other clients' frees](bug-dead-freer-holds-up-other-frees.md)
- [Each change of leader stretches a keep time](bug-failovers-stretch-a-keep-time.md)
- [A restart or a drain made a put call the pool full](bug-restart-made-a-pool-full.md)
- [A team passes its limit without a leader](bug-team-passes-its-limit-without-a-leader.md)
- [Three kinds of C thread crashed in the library](bug-c-threads-crashed-in-the-library.md)
- [`keelring_check` passed lost pages](bug-check-passes-lost-pages.md)
- [Checks and refusals hid that the wardens wait](bug-checks-hid-the-wardens-wait.md)
- [A close and a write gave up on a healthy node](bug-client-gives-up-on-a-node-that-is-back.md)
- [Clients displaced the wardens' own connections](bug-clients-displaced-wardens.md)
- [A damaged copy was never restored](bug-damaged-copy-was-never-restored.md)
- [Dask's digest of rows killed its workers](bug-dask-digest-killed-its-workers.md)
- [`doctor` advised a stop that lost the region](bug-doctor-advises-a-fatal-stop.md)
- [A drain split a `one_server` parcel](bug-drain-split-a-parcel.md)
- [A draining server stopped all joins after a restart of the wardens](bug-draining-server-stopped-all-joins.md)
- [`evict` and `doctor` could not get into a full node](bug-evict-cannot-enter-a-full-node.md)
- [An eviction missed a server, and the client's group ended late](bug-eviction-was-left-unfinished.md)
- [A forgotten member slept through its grace](bug-forgotten-sleeper-lost-its-group.md)
- [One freed parcel failed a whole batch of reads](bug-freed-entry-failed-a-batch.md)
- [A full pool freed nothing after its index was lost](bug-full-pool-freed-nothing-without-its-index.md)
- [A put got `TableFull` beside empty servers](bug-full-table-beside-empty-servers.md)
- [A list showed a parcel that a read had called gone](bug-gone-parcel-was-listed.md)
- [A group's count of pages stayed wrong](bug-groups-count-stayed-wrong.md)
- [A held Ctrl-C left a dead mount](bug-held-ctrl-c-left-a-dead-mount.md)
- [Idle channels kept new ones out](bug-idle-channels-keep-new-ones-out.md)
- [Idle clients' reserves filled their team](bug-idle-reserves-filled-a-team.md)
- [An idle client kept a page for 5 s, and a small grab went uncounted](bug-kept-page-outlasted-its-caller.md)
- [A late CAS changed another holder's page](bug-late-cas-changes-a-page.md)
- [A cut-off client was late to use a server that was back](bug-late-to-use-a-server-that-is-back.md)
- [A member that was cut off with a long silent server lost its group](bug-long-silent-server-hid-no-member.md)
- [Lost leases on one server cost the pages on the others](bug-lost-leases-cost-other-servers-pages.md)
- [An old disk hid the servers that were added since](bug-old-disk-hid-added-servers.md)
- [Pool files and added servers](bug-older-files-and-added-servers.md)
- [A few full servers made the pool look full](bug-one-server-spoke-for-the-pool.md)
- [Other clients began a dead job's keep time anew](bug-others-restarted-a-keep-time.md)
- [Two open questions of the large pool, on one machine](bug-overloaded-machine-loses-leases.md)
- [No large parcel moved to a plain ring](bug-plain-ring-took-no-moved-parcel.md)
- [Python's `close` needed a new thread](bug-python-close-needed-a-thread.md)
- [Grabs were refused beside free pages on healthy servers](bug-refused-beside-free-pages.md)
- [A restored log passed for current after a power cut](bug-restored-log-passed-for-current.md)
- [A scratch directory failed under a bind mount](bug-scratch-failed-under-a-bind-mount.md)
- [Waiting starts of `scratch` failed a neighbour's stop](bug-scratch-starts-held-up-a-stop.md)
- [A second signal skipped or repeated a Python file's bytes](bug-second-signal-skipped-bytes.md)
- [Two ways in which a current region was shut out](bug-second-stop-keeps-a-node-out.md)
- [Tests that could not be set up passed in silence](bug-skipped-tests-passed.md)
- [A slow lookup was blamed on the node](bug-slow-lookup-blamed-the-node.md)
- [One Spark query mixed two runs through a broadcast](bug-spark-broadcast-mixed-two-runs.md)
- [Spark's digest ran the job's serializer once too often](bug-spark-digest-ran-the-jobs-serializer.md)
- [Spark's local mode hung on partly cached rows](bug-spark-hung-on-partly-cached-rows.md)
- [Spark mixed cached rows with those of a later run](bug-spark-mixed-cached-rows-with-a-later-run.md)
- [An orderly stop or a quick restart left a warden's log behind](bug-stopped-warden-left-its-log-behind.md)
- [A stream waited for a server that it had never used](bug-stream-waited-for-an-unused-home.md)
- [A stuttering node kept a dead client's pages](bug-stuttering-node-keeps-dead-pages.md)
- [Three smaller delays: a second turn, idle slots, and an unpicked searcher](bug-three-smaller-delays.md)
- [A server held far fewer groups than the manual said](bug-too-few-groups.md)
- [An upgrade without an index freed intact parcels](bug-upgrade-freed-parcels-without-an-index.md)
- [An upgrade kept a killed client's pages](bug-upgrade-kept-long-leases.md)
- [A machine's second warden restarted itself each second](bug-second-warden-kept-restarting.md)

## Bugs of mechanisms that are gone

Each list shows how many repairs one wrong design needed.

### Clients that watched each other

Every client once timed the others' leases, and took back the pages of those that seemed dead. [Decision 705](705-the-wardens-fence-on-evidence.md) left that to the wardens.

- [Brief watchers did not reclaim a distant client](bug-brief-watchers-and-a-distant-holder.md)
- [Restarts evict a client that has just become distant](bug-newly-distant-holder-is-evicted.md)
- [A node that kept restarting evicted a distant client](bug-restarts-evict-a-distant-client.md)
- [Watchers that lived for 1.5 s reclaimed nothing](bug-short-lived-watchers-reclaim-nothing.md)
- [A long queue at the node cost its last clients their leases](bug-slow-admission-evicts.md)
- [A watcher that was cut off with a server took every page there](bug-watcher-cut-off-with-a-server.md)
- [A distant searcher freed nothing](bug-distant-searcher-freed-nothing.md)
- [A searcher waited for a free seat, or rested for too long](bug-searchers-waited.md)

### Foundings

A pool could once be *founded* without its wardens, so two foundings could meet. [Decision 870](870-one-authority.md) deleted that.

- [A format founded the pool beside a healthy server](bug-founding-beside-a-healthy-server.md)
- [Wardens and holders never followed a later founding](bug-later-founding-was-never-followed.md)
- [Another founding's region vouched for an old disk](bug-other-founding-vouched-for-an-old-disk.md)
- [An outdated pool file founded a second pool](bug-outdated-file-founded-a-second-pool.md)
- [Old settings came back after a power cycle](bug-settings-that-outlived-a-power-cycle.md)
- [Two foundings split a pool, and a warden lost its directory](bug-two-foundings-split-a-pool.md)
- [Wardens went on governing a founding that was gone](bug-wardens-governed-a-dead-founding.md)
- [A wipe split a founding in two](bug-wipe-splits-a-founding.md)

### The rolls of wardens

Wardens once enrolled themselves in a list on each server. [Decision 880](880-a-fixed-list-of-wardens.md) deleted that.

- [A returning node undid `warden remove`](bug-returning-node-undid-a-strike.md)

### Regions on disks

A region could once lie on most file systems. [Decision 720](720-regions-only-in-memory.md) ended that.

- [On a full btrfs, written pages read as zeros](bug-full-btrfs-reads-as-zeros.md)
- [An overlay hid a file system that copies on write](bug-overlay-hid-its-file-system.md)

### Signatures for relays

Messages that passed a relay were once signed one by one. [Decision 1120](1120-tls-behind-the-handshake.md) replaced that with TLS.

- [Whoever held a relay's port could alter pages](bug-relay-could-alter-pages.md)

### The witnesses

Servers once vouched for each other's age. [Decision 310](310-ask-the-hypervisor.md) deleted that.

- [A check gave up on a witness that it had not dialled](bug-check-outran-the-backoff.md)
- [A close abandoned a healthy server in the middle of its release](bug-close-abandoned-an-unchecked-server.md)
- [A distant witness passed for a silent one](bug-distant-witness-passed-for-silent.md)
- [A restore brought back the parcels of an ended group](bug-restore-raised-an-ended-group.md)
- [A return ahead of the check wiped out the evidence of a restore](bug-early-return-wiped-the-evidence.md)
- [A slow witness delays a return or a reclaim](bug-slow-witness-delays-a-return.md)
- [The commands believed a restored server](bug-commands-believed-a-restored-server.md)

### The groups' entries and their six rules

A group once had an entry on each server, which its members renewed. [Decision 400](400-the-wardens-decide-about-groups.md) deleted those.

- [A brief pause of a server could end a group within its keep time](bug-brief-pause-ended-a-group.md)
- [A close missed a new entry](bug-close-misses-a-new-entry.md)
- [A close succeeded, but left an earlier run's group to the next join](bug-close-left-an-earlier-run.md)
- [A close waits for a member that died in mid-seal](bug-close-waits-for-a-dead-sealer.md)
- [A distant creator lost claim after claim](bug-distant-creator-loses.md)
- [A distant removal lost its own sessions](bug-removal-lost-its-sessions.md)
- [A group ended late behind an unwatched mark](bug-late-behind-an-unwatched-mark.md)
- [A group ends late while another server is silent](bug-end-waits-for-a-silent-server.md)
- [A group's identity](bug-group-identity.md)
- [A group's renewal waited behind paced lookups](bug-renewal-behind-paced-lookups.md)
- [A join took over an old entry, and did not renew it](bug-inherited-entry-was-not-renewed.md)
- [A keep time ran out on a node that refused every join](bug-keep-time-ran-before-the-catch-up.md)
- [A late WRITE of a name hid a group](bug-late-name-hid-a-group.md)
- [A late close ended the next run](bug-late-close-ends-the-next-run.md)
- [A list ended a live group](bug-list-ends-a-live-group.md)
- [A longer keep time was lost](bug-longer-keep-time-is-lost.md)
- [A lost entry hid a silent one](bug-lost-entry-hid-a-silent-one.md)
- [A mark inherited the date of an old mark](bug-mark-inherited-an-old-date.md)
- [A mark was lost with its server](bug-mark-lost-with-its-server.md)
- [A member's own pauses made it renew too few groups at a time](bug-own-pauses-shortened-the-turns.md)
- [A new group counted on a closed group's entry](bug-new-group-took-a-closed-groups-entry.md)
- [A new group seemed to have ended](bug-new-group-has-ended.md)
- [A reboot split a job into two groups](bug-reboot-splits-a-job.md)
- [A removal discarded a mark, or the proof of a loss](bug-removal-forgets-what-it-knew.md)
- [A removal hid lost parcels](bug-removal-hides-lost-parcels.md)
- [A removal took the last entry of a group that had lost parcels](bug-removal-took-the-last-entry.md)
- [A removal took the only witness of a loss](bug-removal-took-the-only-witness.md)
- [A seal took a close for a loss](bug-seal-took-a-close-for-a-loss.md)
- [A slow server ended groups](bug-slow-server-ends-groups.md)
- [A tombstone went before anybody had heard of it](bug-tombstone-went-untold.md)
- [A watcher ended an entry beside a silent server that it had never heard of](bug-mark-on-an-unknown-server.md)
- [A watcher overlooked the mark on an entry that replaced a lost one](bug-mark-on-an-unnamed-entry.md)
- [A wiped server voted for a new group](bug-wiped-server-voted-for-a-new-group.md)
- [An empty survivor left no tombstone](bug-empty-survivor-left-no-tombstone.md)
- [An entry that was a little behind ended early](bug-entry-a-little-behind.md)
- [Closed groups filled the table](bug-closed-groups-filled-the-table.md)
- [Closing clients aged a distant member's group to its end](bug-closing-clients-aged-a-live-group.md)
- [Entries that another member had added expired under a running member](bug-unnamed-entries-expired.md)
- [Groups that were joined in an outage expired](bug-groups-joined-in-an-outage.md)
- [Many groups that expired together did not end under a narrow watcher](bug-many-groups-expire-on-a-narrow-link.md)
- [One cut link split a job](bug-cut-link-splits-a-job.md)
- [Orderly changes of the servers lost a group](bug-orderly-changes-lost-a-group.md)
- [Repeated outages ended the group of a distant member](bug-outages-ended-a-distant-members-group.md)
- [Seals went into a closed group](bug-seals-into-a-closed-group.md)
- [The date of a mark could end a group too early](bug-dated-marks-ended-groups.md)
- [Thousands of groups expired under a running member](bug-many-groups-expired-under-a-member.md)
- [Two removals at once erased a group's loss](bug-two-removals-erased-a-loss.md)
- [`group end` also ended the job's next group](bug-group-end-struck-the-next-run.md)

### The settings that merged

Each server's copy of the settings could once be changed by itself. [Decision 380](380-the-wardens-decide-the-map.md) deleted that.

- [A change that only one server had stored was confirmed](bug-one-copy-was-confirmed.md)
- [A killed removal struck after the drain had been called off](bug-undrain-beside-a-hidden-removal.md)
- [A limit that failed could beat a later one](bug-failed-limit-beats-a-later-one.md)
- [An earlier limit beat a later one](bug-earlier-limit-beat-a-later-one.md)
- [Commands believed a server that had missed a change](bug-commands-believed-a-stale-server.md)
- [The operators' clocks ordered drains](bug-clocks-ordered-drains.md)
- [Two additions gave two machines one number](bug-two-machines-got-one-number.md)
- [`limit --restore` undid a limit that was set beside it](bug-restore-undid-a-limit.md)
- [`limit` believed a node that had missed a change](bug-limit-believed-a-stale-node.md)
- [`server confirm` lent a region that was replaced](bug-confirm-lent-a-replaced-region.md)

### Our own join for Dask

The adapter once planned joins and shuffles itself. [Decision 320](320-a-plug-in-under-dasks-shuffle.md) deleted that.

- [A Dask join saw two runs of a source that both sides share](bug-dask-join-ran-a-shared-source-twice.md)
- [A Dask outer join with a column of categories raised](bug-dask-unknown-categories.md)
- [A Dask shuffle lost and repeated rows beside another job on the same random input](bug-dask-took-another-jobs-results.md)
- [A change in place crossed a Dask join inside a tuple, list or dictionary](bug-dask-change-in-place-in-a-container.md)
- [A change in place on one side of a Dask join reached the other side](bug-dask-change-in-place.md)
- [A killed Dask worker lost and repeated rows of an input that was mixed at random](bug-dask-mixed-two-runs-of-its-input.md)
- [A missing label rounded the large ids in a Dask join of two indexes](bug-dask-missing-label-rounded-an-index.md)
- [A mixed persisted Dask input passed once the scheduler's log had forgotten the death](bug-dask-mix-outlived-the-log.md)
- [A persisted Dask input lost and repeated rows after a worker's death](bug-dask-persisted-input-of-two-runs.md)
- [A test of the Dask adapter could wait for ever for its only worker](bug-dask-test-lost-its-only-worker.md)
- [A test of the Dask adapter sometimes waited for the loss of a lease that did not exist](bug-dask-test-had-no-lease-to-lose.md)
- [A worker's death failed Dask jobs whose persisted input was repeatable](bug-dask-refused-repeatable-inputs.md)
- [After Dask's fallback, a killed worker lost and repeated rows with a random key](bug-dask-fallback-mixed-two-runs.md)
- [Dask calls in several threads turned objects into text](bug-dask-threads-turned-objects-into-text.md)
- [Dask joins of unlike categories raised errors that pandas does not](bug-dask-join-of-unlike-categories.md)
- [Dask joins of unlike categories raised the errors of pandas, and some rounded ids](bug-dask-categories-that-pandas-cannot-join.md)
- [Dask joins of unlike keys changed labels, and confused large ids](bug-dask-join-changed-its-keys.md)
- [Dask's fallback left the pool full of useless rows](bug-dask-fallback-keeps-its-rows.md)
- [Dask's fallback lost an input that was made of futures](bug-dask-fallback-lost-its-futures.md)
- [Later steps gave wrong rows after a Dask join of a column with an index](bug-dask-index-of-a-join.md)
- [One missing key rounded the large ids of a Dask join](bug-dask-missing-category-rounded-ids.md)
- [Six wrong answers from the Dask adapter](bug-dask-six-wrong-answers.md)
- [The latest Dask fixes broke three kinds of join](bug-dask-fixes-broke-three-joins.md)
- [Three kinds of Dask join broke with the fix of a join's index](bug-dask-key-level-and-its-namesake-column.md)
- [Three more ways in which Dask's inputs were mixed](bug-dask-three-more-mixes.md)

## Run logs

These are records of runs, and the throwaway programs that made some of them.

| Log | What it records |
|---|---|
| [known-issues-seeds-and-counts.md](runs/known-issues-seeds-and-counts.md) | The seeds, counts and suspicions behind the README's known issues |
| [changed-tests.md](runs/changed-tests.md) | Each fault test that was replaced, and its review by somebody else |
| [flaky-tests.md](runs/flaky-tests.md) | Tests that failed now and then, their causes, and how often each check was repeated |
| [footprint.md](runs/footprint.md) | A client's memory and idle cost, and a run of fifteen minutes |
| [history-check-of-5e5ad6e.md](runs/history-check-of-5e5ad6e.md) | An independent check of what clients saw under faults, and probes of the other promises |
| [promise-list.md](runs/promise-list.md) | Everything that the documents promised at 5e5ad6e, as the yardstick for later checks |
| [in-turn-with-a41b433.md](runs/in-turn-with-a41b433.md) | The peak, cold grabs, returns, transfers and a dry pool, beside a41b433 on a quiet machine |
| [independent-check-at-full-shape.md](runs/independent-check-at-full-shape.md) | What judges each promise, and every run of the outsider at Tidewell's shape since it judges `starved` |
| [independent-check-final.md](runs/independent-check-final.md) | The last independent check: every promise through the C library, and the full size |
| [independent-check-of-the-client.md](runs/independent-check-of-the-client.md) | An independent check of parcels, transfers and an operator's changes |
| [independent-check-through-c.md](runs/independent-check-through-c.md) | A third checker, written from the contract and the C header, on sixteen clients |
| [independent-check.md](runs/independent-check.md) | The runs and findings of a second checker, written from the documents alone |
| [first-client-performance.md](runs/first-client-performance.md) | Redis, many machines, recovery and plots, before the cache was rewritten |
| [main-job-after.md](runs/main-job-after.md) | Uneven traffic, after the cache was rewritten |
| [main-job-before.md](runs/main-job-before.md) | Uneven traffic, before the cache was rewritten |
| [large-pool.md](runs/large-pool.md) | 10,240 clients and 32 servers on up to 83 machines, while an eighth falls silent |
| [many-machines.md](runs/many-machines.md) | Real networks and real partitions |
| [review-of-changed-tests.md](runs/review-of-changed-tests.md) | The same review for the tests and checkers that changed after f0d1979 |
| [window-on-32-machines.md](runs/window-on-32-machines.md) | Every run of the new refill policy on real machines |
| [timer-on-32-machines.md](runs/timer-on-32-machines.md) | The same workloads after the timer and the rotation |
| [a-million-seeds.md](runs/a-million-seeds.md) | The last campaign of fresh seeds, and the cause of each failure |
| [nine-million-seeds.md](runs/nine-million-seeds.md) | An earlier campaign of fresh seeds, and each seed that failed |
| [simulator.md](runs/simulator.md) | Millions of seeds, and cold grabs in simulated time |
| [charts/](runs/charts/), [readme-demo.txt](runs/readme-demo.txt) | The reports behind the charts of the page on performance, and behind the README's demonstration |
| [links/](runs/links/) | Transfers over real TCP on full and lossy links, and the program of decision 134 |
| [rdma/](runs/rdma/) | Loads that were run on the stand-in for a NIC |
| [starved/](runs/starved/) | The load generator of decision 76 |
| [tuning/](runs/tuning/) | What the performance model showed when each tuning number was taken out |
| [plots/](runs/plots/) | The charts of the first client's performance |
| [420/](420/), [521/](521/), [572/](572/), [592/](592/), [602/](602/), [661/](661/), [662/](662/), [670/](670/), [671/](671/), [672/](672/) | The programs and patches of the decisions with those numbers |
| [history-check-after-the-fixes.md](runs/history-check-after-the-fixes.md) | A check of commit a66b351 by its history |
| [history-check-of-216e394.md](runs/history-check-of-216e394.md) | A check of commit 216e394 by its history |
| [history-check-of-2279c50.md](runs/history-check-of-2279c50.md) | A check of commit 2279c50 by its history |
| [history-check-of-b976c56.md](runs/history-check-of-b976c56.md) | A check of commit b976c56 by its history |
| [history-check-of-ea04bdd.md](runs/history-check-of-ea04bdd.md) | A check of commit ea04bdd by its history |
| [in-turn-with-5e5ad6e.md](runs/in-turn-with-5e5ad6e.md) | In turn with 5e5ad6e |
| [main-job-final.md](runs/main-job-final.md) | The main job, final runs |
| [review-of-engines.md](runs/review-of-engines.md) | A review of the fixes to engines and bindings, and of five changes to the simulator |
| [review-of-groups.md](runs/review-of-groups.md) | A review of the rules for a group's identity |
| [review-of-node.md](runs/review-of-node.md) | An independent review of the node's fixes |
| [review-of-policy-and-leases.md](runs/review-of-policy-and-leases.md) | A review of the fixes to the refill policy and the leases |
| [review-of-pool-identity.md](runs/review-of-pool-identity.md) | Review of pool identity and settings |
| [review-of-late-parcels.md](runs/review-of-late-parcels.md) | A review of the fixes for late pages of parcels |
| [second-review.md](runs/second-review.md) | A second review of groups, and of some late changes |
| [later-review-of-commands.md](runs/later-review-of-commands.md) | A later review of the commands and of foundings |
| [later-review-of-the-handshake.md](runs/later-review-of-the-handshake.md) | A later review of the handshake |
| [core.md](runs/core.md) | An independent test of the core at b976c560 |
| [later-review-of-parcels.md](runs/later-review-of-parcels.md) | A later review of groups and parcels |
| [operators-tools.md](runs/operators-tools.md) | A test of the operator's tools at b976c560 |
| [clients-and-connectors.md](runs/clients-and-connectors.md) | A test of the client libraries and the connectors |
| [later-test-of-the-core.md](runs/later-test-of-the-core.md) | A later test of the fixes to the core |
| [an-hour-against-the-failure-detector.md](runs/an-hour-against-the-failure-detector.md) | An independent test of pleas and ends, with its trials in [pleas/](runs/pleas/) |
| [test-of-groups-and-leases.md](runs/test-of-groups-and-leases.md) | A test of groups and leases under faults |
| [review-of-the-operators-fixes.md](runs/review-of-the-operators-fixes.md) | A test of eight fixes to the operator's tools, at e1170141 |
| [operators-tools-at-ea04bdd8.md](runs/operators-tools-at-ea04bdd8.md) | A second test of the operator's tools |
| [attack-on-the-group-fixes-of-e5d3abc4.md](runs/attack-on-the-group-fixes-of-e5d3abc4.md) | An attack on the fixes for groups at e5d3abc4 |
| [test-of-the-fixes-to-groups.md](runs/test-of-the-fixes-to-groups.md) | A test of the fixes to groups |
| [seeds-after-the-testers.md](runs/seeds-after-the-testers.md) | Fresh seeds of the simulator, and the cause of each failure |
| [seeds-of-ea04bdd.md](runs/seeds-of-ea04bdd.md) | 257,448 fresh seeds at ea04bdd8, and the cause of each failure |
| [test-of-the-last-edge-fixes.md](runs/test-of-the-last-edge-fixes.md) | A test of the fixes for relays, the commands and Dask |
| [last-test-of-the-fixes.md](runs/last-test-of-the-fixes.md) | A last test of the fixes |
| [test-of-the-fixes-to-connectors.md](runs/test-of-the-fixes-to-connectors.md) | A test of the fixes to the connectors |
| [later-test-of-the-dask-fixes.md](runs/later-test-of-the-dask-fixes.md) | A later test of the fixes to the Dask adapter |
| [test-of-the-fixes-to-trust.md](runs/test-of-the-fixes-to-trust.md) | A test of the fixes to the handshake and the operator's commands |
| [test-of-the-persisted-dask-fixes.md](runs/test-of-the-persisted-dask-fixes.md) | A test of the Dask fixes for persisted inputs, shared sources and categories |
| [test-of-the-five-dask-patches.md](runs/test-of-the-five-dask-patches.md) | A test of five patches to the Dask adapter |
| [test-of-the-four-dask-repairs.md](runs/test-of-the-four-dask-repairs.md) | A test of four repairs to the Dask adapter |
| [test-of-the-fixes-for-late-pages.md](runs/test-of-the-fixes-for-late-pages.md) | A test of the fixes for late pages, damaged parcels and an earlier run's group |
| [test-of-the-check-for-restores.md](runs/test-of-the-check-for-restores.md) | A test of the check for restored servers |
| [review-of-stricter-tests.md](runs/review-of-stricter-tests.md) | Five tests made stricter, and a review of some others |
| [test-of-the-second-fixes-for-groups.md](runs/test-of-the-second-fixes-for-groups.md) | A test of the second fixes for groups, and a second reading of two changes to the simulator |
| [test-of-the-last-fixes-to-restores-and-trust.md](runs/test-of-the-last-fixes-to-restores-and-trust.md) | A test of the last fixes to restores, handshakes and drains |
| [attack-on-the-fixes-for-distant-members.md](runs/attack-on-the-fixes-for-distant-members.md) | An attack on the fixes for distant members |
| [history-check-of-688eb8f.md](runs/history-check-of-688eb8f.md) | A check of commit 688eb8f by its history |
| [later-test-of-clients-and-connectors.md](runs/later-test-of-clients-and-connectors.md) | A later test of the client libraries and the connectors |
| [history-check-of-8cd8b78.md](runs/history-check-of-8cd8b78.md) | A check of commit 8cd8b78 by its history |
| [history-check-of-6f40454.md](runs/history-check-of-6f40454.md) | A check of commit 6f40454 by its history |
| [full-shape-without-witnesses.md](runs/full-shape-without-witnesses.md) | A run at full size that still refuses grabs |
| [history-check-with-wardens.md](runs/history-check-with-wardens.md) | A check of commit 76758b37 by its history, with three wardens |
| [history-check-of-groups-and-homes.md](runs/history-check-of-groups-and-homes.md) | A check by history of groups on the wardens, and of large pools |
| [failures-of-the-merged-tree.md](runs/failures-of-the-merged-tree.md) | What the full checks found in the merged tree. |
| [attack-on-the-fix-for-kept-pages.md](runs/attack-on-the-fix-for-kept-pages.md) | An attack on the fix for pages that were kept for a busy worker |
| [last-test-of-clients-and-connectors.md](runs/last-test-of-clients-and-connectors.md) | A last test of the client libraries and the connectors |
| [operators-tools-at-8cd8b781.md](runs/operators-tools-at-8cd8b781.md) | A third test of the operator's tools, at 8cd8b781 |
| [test-of-the-core-at-8cd8b78.md](runs/test-of-the-core-at-8cd8b78.md) | A test of the core at 8cd8b78 |
| [test-of-the-guess.md](runs/test-of-the-guess.md) | A test of the guess at a node's clock, and of turns on a narrow link |
| [test-of-paced-channels.md](runs/test-of-paced-channels.md) | A test of paced channels, and of a busy member's keep time |
| [test-of-the-questions-to-witnesses.md](runs/test-of-the-questions-to-witnesses.md) | A test of the questions to witnesses, at 6f40454a |
| [attack-on-the-last-four-fixes.md](runs/attack-on-the-last-four-fixes.md) | An attack on the last four fixes, and the history check of 4c6ee385 |
| [attack-on-three-late-fixes.md](runs/attack-on-three-late-fixes.md) | An attack on the fixes for Dask's futures, overlapping additions and a sleeping member |
| [seeds-of-6f40454.md](runs/seeds-of-6f40454.md) | Fresh seeds at commit 6f40454 |
| [cells-on-32-cores.md](runs/cells-on-32-cores.md) | What the cells cost on 32 cores |
| [in-turn-with-325c1a76.md](runs/in-turn-with-325c1a76.md) | Grabs and transfers of 3089b597, in turn with 325c1a76 |
| [final-figures.md](runs/final-figures.md) | 35f86110 in turn with 325c1a76, Redis and the first version, and on 4 to 64 servers; the sort and Spark |
| [forty-seconds-beside-redis.md](runs/forty-seconds-beside-redis.md) | The peak of c9f59cb8 in turn with 325c1a76 and Redis, and eight workloads of dd192ca6 |
| [homes-in-turn-with-325c1a76.md](runs/homes-in-turn-with-325c1a76.md) | Grabs of 3e9c2582 on 4 to 64 servers, in turn with 325c1a76 and Redis |
| [review-of-the-restore-and-lease-changes.md](runs/review-of-the-restore-and-lease-changes.md) | A review of the changes to restores, leases, the map and Dask |
| [review-of-the-wardens-and-unwritten-bytes.md](runs/review-of-the-wardens-and-unwritten-bytes.md) | A review of the wardens, and of unwritten bytes |
| [attack-on-open-takes-positions-and-homes.md](runs/attack-on-open-takes-positions-and-homes.md) | An attack on open takes, the ledger of positions, homes and the event loop |
| [attack-on-the-final-design.md](runs/attack-on-the-final-design.md) | An attack on repairs, `Empty`, the cold start and errands |
| [second-attack-on-the-final-design.md](runs/second-attack-on-the-final-design.md) | A second attack: old disks, damaged copies, knocks and leftovers |
| [second-reading-of-copies-and-leases.md](runs/second-reading-of-copies-and-leases.md) | A review of the fault tests that changed after 916cbd94, and of the chosen lease |
| [history-check-of-copies.md](runs/history-check-of-copies.md) | A check by history of two copies, drains and repairs |
| [history-check-of-the-final-design.md](runs/history-check-of-the-final-design.md) | A check of commit 35f86110 by its history, on 4 and 32 servers |
| [the-29-known-issues.md](runs/the-29-known-issues.md) | What became of each known issue of 325c1a76 |
| [second-reading-of-the-final-changes.md](runs/second-reading-of-the-final-changes.md) | Three failures of CI, and a review of the fault tests that changed after 24c1a698 |
| [after-the-first-fixes.md](runs/after-the-first-fixes.md) | What the fixes since e47feb22 cost, and what a history check still found |
| [second-reading-for-format-12.md](runs/second-reading-for-format-12.md) | A review of the fault tests that changed with format 12 |
| [after-format-12.md](runs/after-format-12.md) | A history check after the change to format 12, and what its fixes cost |
| [strict-checks-and-fresh-seeds.md](runs/strict-checks-and-fresh-seeds.md) | 200,000 fresh seeds, and the checks that became strict again |
| [cost-of-the-fixes.md](runs/cost-of-the-fixes.md) | Grabs and parcels of 5c3a7689, in turn with e47feb22 |
| [cost-of-the-fixes-since-80dc559a.md](runs/cost-of-the-fixes-since-80dc559a.md) | Grabs and parcels of f50aaf87, in turn with 80dc559a |
| [pleas-beside-94b4ce5a.md](runs/pleas-beside-94b4ce5a.md) | The peak of 5b7ee65b, with and without faults, in turn with 94b4ce5a |
| [breaking-the-new-control-plane.md](runs/breaking-the-new-control-plane.md) | Faults against the wardens of 0cd88e5a, on real processes |
| [breaking-sick-servers-and-tls.md](runs/breaking-sick-servers-and-tls.md) | Breaking sick servers, TLS and wide pools |
| [review-of-the-tests-for-a-full-pool.md](runs/review-of-the-tests-for-a-full-pool.md) | A review of the tests for a full pool |
| [history-check-of-every-promise.md](runs/history-check-of-every-promise.md) | Each promise with the check that covers it, and what those checks found |
| [sixteen-machines/](runs/sixteen-machines/) | The programs and records of decision 1320 |
| [a-newcomer-follows-the-new-manual.md](runs/a-newcomer-follows-the-new-manual.md) | What a reader who had not seen the code got wrong, and what we mended |
| [second-reading-of-the-last-changes.md](runs/second-reading-of-the-last-changes.md) | A review of the last changes to the tests and the promises |
| [seeds-of-the-full-pool.md](runs/seeds-of-the-full-pool.md) | Campaigns of fresh seeds with the client for a full pool, and the cause of each failure |
| [figures-of-format-13.md](runs/figures-of-format-13.md) | Every run behind the page on performance, in turn with 94b4ce5a and Redis |
