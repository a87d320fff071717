# The independent check

This is a log of runs at the commits that it names. It keeps the words and paths of that time, which
[decision 39](../39-vocabulary-and-layout.md) translates.

Keelring's own checker was written by people who know the protocol, and may share its blind spots.
`crates/outsider` was written by someone who read the promises, the operator's guide, `--help` and
the rendered API, and none of the code, the design or the other checkers.

    scripts/outsider             # 12 clients, every page followed; 2 minutes
    scripts/outsider tenth       # 64 clients x 48 threads
    scripts/outsider tidewell    # 640 x 48, 4 x 67,108,864 pages, 25 M pages/s; a quiet 32-core machine
    scripts/outsider small --acts storm,storm --seed 4

## What is promised, and how it is judged

| Promise | Name | It fails if |
|---|---|---|
| 1: one holder | `double_hold` | two holds of a page overlap, also within a process, and the earlier holder had no cause to lose its lease; or an id is in the final census twice |
| 1: told first | `untold` | after another client got a page of a lease, a call succeeds under that lease, or on that server before `LeaseLost` |
| 1, 5: contents | `corrupt` | a read of all 4 KiB differs from the holder's last successful write |
| 2: nothing lost | `lost` | the ids held at the end, and those that a fresh client drains, miss one |
| 2: back in lease + 5 s, also if a warden dies meanwhile | `late_reclaim` | a dead or frozen client's page is not back when due |
| 2: idleness, a 2 s pause or an outage costs no lease | `evicted` | a `LeaseLost` has no cause of its own: a silence of over 2 s, or a wiped server |
| 3: a real page | `wrong_page` | its server or index does not exist |
| 3: prompt | `hung` | a grab overruns by 100 ms, not counting pauses, stalls and its wait for a core |
| 3: a true `Empty` | `false_empty` | any client hears it while a page has been free for 1 s |
| 4, 5: back in 1 s: deferred from an idle client, confirmed from one that dies at once, behind stalled clients, after an outage | `late_return` | the probe asks in vain after the page is due |
| 5: no guessing | `guessed` | from 1 s into an outage or cut, that server's page is grabbed, read or written, or the answer is `Empty` |
| 5: the others serve | `not_serving` | in an outage's second second most runs get nothing, though the other servers have free pages |
| Only the listed errors | `surprise` | a call fails otherwise, or a process ends by itself |
| The census is sound | `unproven` | a holder can neither prove a lease nor learn of its loss within 12 s, or loses one after its pages were counted |

The documents also promise these, which the same runs exercise: a node restarted on its region keeps
everything; a blank node, or one on a copy of its region, is refused until it is formatted, and its
holders are told; clients rejoin by themselves; a client starts while a server is down; a write
that arrives late reaches no new holder.

## Method

Real client processes use the public API against real `keelring memnode` and `keelring warden`
processes, with the shipped defaults, on an aged pool that is 82% held. Clients are unequal. Workers
grab in runs by all three calls, and return at random, deferred, confirmed or flushed. A grab is
recorded after it ends and a return before it begins, each with a `write` that outlives a SIGKILL.
Every run and refusal is recorded. At the larger sizes one id in 64 or 1,024, picked by hash, is
followed page by page, and the census still counts every id.

Faults are SIGKILL and SIGSTOP of clients, wardens and nodes, short and past the lease; restarts
intact, blank and from a copy; and cuts of requests, replies or both. Up to eight clients sit behind
the proxy that cuts. It holds bytes back and delivers them late, which is worse than losing them.

A free page is invisible in a stocked pool. So the clients first hoard until it is dry, then go idle,
and a probe asks every 2 ms while pages are returned one at a time and holders are killed.

Four idle threads record each time that they oversleep by 50 ms. That time is added to the deadlines
it touches, and is printed with the verdict.

`--plant` falsifies the real record for each of the 14 checks, and fails unless each fires. That
is the run in `cargo test`.

**What it cannot see.** A client that stops may just have claimed any free page, so its fault excuses
pages freed before it until its own are due. The deadlines therefore bite in the `famine` act, where
faults come one by one, and little in a `storm`, whose "slowest" figures include excused waits. A
client that dies while adopting is excused in the same way; a warden is not. It takes 100 ms of
`Busy` to show that a page is late. RDMA, `--no-keep-alive`, other policies, drifting clocks, running
out of seats and repair are not tried.

## Runs

All were on a busy 32-core machine (load average 40 to 290), under `nice -n -10`. The acts are the
default ones unless named.

| Code | Run | Pages grabbed | Slowest reclaim, return, return after an outage | Result |
|---|---|---|---|---|
| 8c3c11c | small, brief, planted | 0.9 M | -, 0.03 s, - | clean; 13 of 13 found |
| | small | 2.0 M | 4.3, 0.02, 0.53 s | `not_serving` 2: mistake A |
| | tenth | 207 M | 5.3, 0.05, 0.54 s | clean |
| | small, two storms, seeds 1 to 3 | 4.9 M | | clean |
| 07e02f7 | small, plenty, printing free pages | 1.3 M | | `not_serving` 1: mistake A |
| d4f3eca | small | 2.0 M | 5.0, 0.03 s, - | clean |
| | small, brief, planted | 0.9 M | -, 0.03 s, - | clean; 13 of 13 found |
| | small, two storms, seeds 4 to 6 | 5.0 M | | clean |
| | tenth, two storms, seed 7 | 161 M | | **`hung` 1** (124 ms over); `not_serving` 1: mistake B |
| | tenth, one storm, seed 7, printing refusals | 102 M | | **`hung` 1** (146 ms over) |
| 57e555a | tenth | 207 M | 4.6, 0.04, 0.57 s | clean; finding 1 was not fixed, but stayed under 100 ms |
| | small, two storms, seed 7 | 1.6 M | | clean |
| | `cargo test` | | | passed |
| | tenth, two storms, seed 7, after mending B | 180 M | | clean; finding 1 likewise |
| | small, brief, planted | 0.9 M | -, 0.02 s, - | clean; 13 of 13 found |

Short programs tried single cases too. These held: absurd counts, offsets and deadlines; a page of
another client; `close` racing 16 writers (26 times); a page dropped by a thread that then ends or
sleeps; 60 restarts of a node in a row; a 37 s outage; `format --force` under a holder; an old state
copied over a stopped node's region.

### The checker's own mistakes

- **A.** `not_serving` assumed that the other servers have pages when the pool is 82% held. The
  record showed that they had none: 2, 5 and 4 free pages, against 21,370 on the dead one. It now
  counts them in the record (8dbe7b3), and so also judges the outages that it used to skip.
- **B.** It blamed an outage for the refusals of 50 clients that had just woken without their
  leases. In a repeat, 3,610 runs of such clients were refused within 0.2 s, and none of the others'.
  A client's calls no longer count for that check in the half second after a long pause (a237bff).

## Findings

No page was held twice, corrupted, lost, late or guessed, and no client was evicted.

1. **A refused `grab_exact` overruns its deadline** (promise 3), by more the more it had gathered.
   Asking for 30 M of 33 M free pages, deadlines of 200, 300 and 500 ms ended after 369, 562 and
   959 ms, with no wait for a core. The census now asks for too much. Also, a count far beyond the
   pool was refused as `Contention`, whose remedy is to try again, and not as `TooFew`.
2. **A slow client sits on free pages in a dry pool.** After one burst, a client that grabbed ten
   pages a second kept 248 at 1 s, 53 at 2 s and the last until 4.5 s, while another was refused as
   busy throughout. That breaks no promise as worded, but the documents did not say it.
3. **Free pages pile up on a server that was down.** Two seconds after a 5 s outage it had 92% of
   them. When it failed again, the other three ran dry within a second. Sizing did not warn of it.
4. **"Pages held there stay yours"**, said of `Busy(Unreachable)`, is untrue when it is the link that
   is cut, for longer than a lease. The client cannot tell the two apart, and the promises did not
   say what a partition costs.
5. **A restored region is not always brought up blank.** With its `.witness` restored too, from just
   before a successful write, the page read back its older contents. After a rollback of 1 s under a
   running node, reads also succeeded with old contents, for 56 ms, until the client noticed.
6. **Undocumented waits.** `read` and `connect` take no deadline, and blocked for 1.0 s on a stopped
   server. A dropped page is said to be in the ring within a second, with no limit on volume: after
   one drop of 33 M pages, a flush took 1.25 s.

## What was done about them

1. Fixed in a7add0c: a grab of millions of pages now gives up early enough to put them back. A count
   beyond the pool is still `Contention` until the grab has gathered every free page.
2. Changed in a7add0c: while the ring is low, a client keeps only what its last tenth of a second of
   demand calls for. [promises.md](../../docs/promises.md) says what remains.
3. Not changed; [operations.md](../../docs/operations.md) now says so under sizing.
4. The documents are corrected.
5. Stated as a limit. A counter written behind each page write would let a client notice the first
   case; we did not build it.
6. Stated as limits.

## The second check

A second outsider, who had not read the allocator either, repeated the check on an isolated 32-core
virtual machine. The five promises in the README and in [promises.md](../../docs/promises.md) are still
those of the table above. The figures given under their limits (volumes, seats, quarantine) are not judged.

**No page was held twice, corrupted, lost, late or guessed, and no client was evicted. But at full
size the check failed:** `not_serving` fired in all three such runs that finished, and
`hung` once in two of them. The next section has what was done. The run with lower priority for the clients was clean,
and does not replace them.

These are all the runs, in order. Limits, timing, workload and seed (1) were never changed.

| # | Code | Run | Pages grabbed | Slowest reclaim, return, return after an outage | Result |
|---|---|---|---|---|---|
| 1 | 803548e | tidewell | | | **aborted** after 90 to 100 s, with the machine saturated |
| 2 | | tidewell, to see the error | | | **aborted** likewise: the format of the wiped server starved and lost its session. Fixed in 4a0f8e1 |
| 3 | 4a0f8e1 | tidewell | 1,938 M | 6.3, 0.33, 0.58 s | **`not_serving` 8** |
| 4 | | tidewell, under `nice -n 14` | 1,917 M | 6.5, 0.33, 0.62 s | clean |
| 5 | | tenth | 207 M | 5.3, 0.04, 0.56 s | clean |
| 6 | | tidewell, printing free pages | 1,909 M | 7.3, 0.33, 0.62 s | **`not_serving` 14, `hung` 1** (215 ms over) |
| 7 | | the same | 1,925 M | 7.0, 0.33, 0.77 s | **`not_serving` 8, `hung` 1** (107 ms over) |

Runs 6 and 7 were made to explain run 3; they add only a printout after the faults are over.
One change to the protocol, 5f14e0c, came after these runs and is not covered by them.

Each full-size run that finished had 820 faults. It judged 1.8 M holds, about 97,000 reads, 47,000 to
51,000 reclaims, 1,800 lost leases, 3,000 `Empty` answers and over a million calls in outages, and its
census found each of the 268,435,456 ids exactly once. The checks not named in the table counted 0.
Before the faults, the pool moved 25.5 M pages a second with no run cut short; in run 6, when the
machine's host was busier, it moved 23.2 M and 9% of the runs were cut short.

**`not_serving`** counts one for each client and cut. Every case that was printed (five a run) is
one of the eight clients behind the proxy, cut off from one server: in the cut's second second, more
of its runs were refused as `Busy` than served, though servers within its reach had free pages.

- In runs 3 and 7 they came while every worker was hoarding, at twice the usual demand, and run 6
  looked the same at that point. In runs 6 and 7, the server that had just been formatted then had
  24 to 37 M free pages and the others 2 to 3 M each, and the cut was to one of those others. The cut
  clients got nothing in 58 to 73% of their runs, and all other clients in 32 to 48%.
- The cut did not start it. In the three seconds before, 48 to 76% of the other clients' runs got
  nothing, while that server had 50 M free pages or more. Its stock never fell faster than 16 M pages
  a second, against a demand of 51 M. So **when nearly all free pages are on one server, a full
  machine refuses many grabs although the pool is far from empty.** The answer was `Busy`, which is true.
- Run 6 also failed in two earlier cuts, without hoarding. In the one that was printed, the three servers
  within reach had 18 M free pages, and the other clients were refused in 5% of their runs or fewer.

The record cannot say how much of this is the allocator, and how much is 30,720 workers, the nodes and
the proxy sharing 32 cores. Runs 4 and 5 suggest the cores, but each is a single run.

**`hung`** was one grab in each of two runs, later than the 100 ms allowed even after its wait for a
core and the machine's stalls were subtracted. Its cause is unknown. Another 80 to 782 slow grabs in
each full-size run were put down to the machine, and none at a tenth of the size.

## Mending it, and the final check

Bottlenecks [4](../27-one-planner-for-all-servers.md) and [5](../28-a-large-fleet-takes-turns.md) have the changes. These are the
developers' own runs of `scripts/outsider tidewell` on the way, in order. "Client 3" is `not_serving` for a client that
wakes from a pause during a cut; [that check was replaced](changed-tests.md) before the last four.

| Code | Result |
|---|---|
| dc89040 | client 3 |
| Eight uncommitted versions, with the nodes in real time | `hung` 14 to 585 in each; `not_serving` in seven; `late_return` in three; `late_reclaim` in one |
| Four more, without | `late_return` 106; `late_return` 86, and `not_serving` 2; client 3; client 3 |
| After a maintainer's read | `hung` 1; `not_serving` in an outage while hoarding |
| Contested sooner, twice | client 3; clean |
| A pause does not erase demand | clean |

One of the eight also had background threads at nice -15, and ended while hoarding. Its census counted **572,719 pages
twice**. A third outsider found that this fits eight cut clients that never got through the starved proxy again, and so
listed pages of leases that they had lost; no followed page had two holders. That is likely, not proven: the record is
gone. The same acts at a tenth of the size were clean.

That outsider then checked 9b2015c, with no rerun. The list of promises above still holds.

| Run | Pages grabbed | Slowest reclaim, return, return after an outage | Result |
|---|---|---|---|
| tidewell, seeds 1, 1 and 2 | 1,921, 1,895, 1,898 M | 6.2, 0.31, 0.56 s | clean |
| tenth | 207 M | 5.2, 0.05, 0.54 s | clean |
| small | 2.1 M | 4.2, 0.03, 0.53 s | clean |
| small, brief, planted | 0.9 M | | clean; 14 of 14 found |

Three small changes followed: a back-off, the watchers' spacing, and one try for a kept ticket. A fourth outsider then
ran `tidewell` once on that last code, 8634ea7: **clean**, with 1,928 M pages grabbed, 820 faults, and 6.2, 0.31 and 0.56 s.

## The pages that were counted twice

Another outsider provoked that count at the small size. A throw-away build cut the three clients behind the proxy from
every server, 10 s before the census. **The census was wrong, and the allocator was not.** It asked `LeaseId::check`,
which passes until a client hears of its loss. So a client that was still cut off listed pages that had moved on.

In each of three runs, 62,691 ids were counted twice. They were exactly the pages that the cut clients listed. No other
id was doubled or missing, and no other check fired. Those clients had been silent for over two leases, so they were not
live. No read or write of theirs succeeded. Once healed, each was told of all four lost leases, and listed nothing.

The census now wants proof. Before it lists its pages, each worker reads a page of each lease, until that succeeds or it
is told of the loss. After the drain, when nobody grabs, every counted lease must be proved again, the drainer's too.
Anything else fails the run as `unproven`, and so do the ids that such a run counts twice. No limit, timing, workload or
seed of the acts changed.

| Run | Old census | New census |
|---|---|---|
| cut throughout the census | `double_hold` 62,691, twice | fails: "could neither prove its lease nor learn of its loss" |
| healed 5 s into the census | `double_hold` 62,691 | clean: 12 leases lost, each id counted once |
| cut for 10 s between the listing and the drain | | fails: "lost a counted lease" |
| small | | clean |
| small, brief, planted | | clean, three times; 16 of 16 found |

The two new forgeries are an id that is counted twice, and a lease without proof. Two more planted runs failed with
`surprise` 2, and missed the forged `evicted`: the shell that had started them ended during a pause, and both stopped
clients died. The second was made to show this, and printed the cause, a SIGHUP. Run the check in the foreground.

This shows how a correct allocator gets such a count. That the 572,719 arose so is still an inference, since that record
is gone. The next section runs the new census at the larger sizes.

## The check of 5f49a15

Another outsider, who had not read the allocator, checked the code after the last fixes, alone on 32 cores. **Every run was
clean.** These are all the runs, in order. None was repeated, and the checker was not changed. The seed is 1 unless named.

| Run | Pages grabbed | Faults | Slowest reclaim, return, return after an outage | Result |
|---|---|---|---|---|
| tidewell | 1,901 M | 820 | 6.2, 0.28, 0.56 s | clean |
| tidewell, seed 2 | 1,926 M | 819 | 6.2, 0.46, 0.56 s | clean |
| small | 2.0 M | 51 | 4.2, 0.04, 0.53 s | clean |
| small, brief, planted | 0.9 M | 10 | -, 0.02 s, - | clean; 16 of 16 found |
| small, two storms | 1.6 M | 181 | -, -, 4.7 s | clean |
| tenth, two storms | 165 M | 534 | none timed | clean |

Both full-size runs moved 25.5 M pages a second before the faults. Each counted all 268,435,456 ids once, under proved
leases. They put 15 and 33 slow grabs down to the machine. The storms were added because no other act restores a node from
a copy or pauses every client. They say little about deadlines: the judge excused the 4.7 s, and we did not trace it.

The five promises are worded as before, and the first table still covers them. The documents also say these things:

| Statement | Checked here? |
|---|---|
| A return lingers for up to 0.46 s | Only the 1 s of promise 4 is. |
| With 64 busy clients on two cores, a page may need 2 s to reach a worker | No. Returns are timed among idle clients, on 32 cores. |
| A lease runs from when its renewal was sent | In part. Requests are delivered late, and `double_hold`, `untold` and `evicted` apply. No reclaim is timed closely enough to tell. |
| The background thread waits for no starved worker | Only through `evicted`, at 640 clients. The old failure needed 2,560. |
| A late watcher may start over once; the 5 s allow for two failed adopters | In part. Wardens are killed and paused when a lease expires, but other clients are always watching, and nobody knows who adopts. |
| `close` gives back every page, however long that takes; later calls get `Closed` | Not by the checker, whose clients are all killed. A small pool was tried once; see the next section. |
| A close fails with `Busy(Unreachable)`, or `Busy(Stalled)` after 30 s, and its pages come back as after a crash | `Unreachable` likewise. **`Stalled`: no.** The checker does not tell one kind of `Busy` from another. |
| A confirmed return has a deadline; reads, writes and `connect` wait about a second | No. Only grabs are held to a deadline. |
| A region of another format version is refused | No. |

`read_pages`, `write_pages`, the C library and DataFusion are not tried either, nor is anything under "What it cannot see".

## The check of 5b96397

One change followed, to how a refill is dealt among the servers. Another outsider, who had not read the allocator, ran the
unchanged checker on it, alone on 32 cores, with seed 1. **Both runs were clean**, and there were no others.

| Run | Pages grabbed | Faults | Slowest reclaim, return, return after an outage | Result |
|---|---|---|---|---|
| tidewell | 1,821 M | 820 | 6.3, 0.32, 0.57 s | clean |
| small | 2.0 M | 51 | 4.2, 0.03, 0.53 s | clean |

The full-size run moved 25.5 M pages a second before the faults, counted every id once, and put 80 slow grabs down to the
machine. In all it grabbed 4 to 5% fewer pages than the two before it. We did not trace that.

A throw-away program tried closing, in one run on a busy machine, with four servers of 65,536 pages. Six other clients in
its process moved about 0.7 M pages a second. The closing client held 58,000 pages, had 4,000 to 8,400 in reserve, and had
just dropped 10,000. Then the others closed too, and a fresh client drained the pool.

| Case | Times | The close | The drain |
|---|---|---|---|
| No fault | 12 | `Ok` in 7 to 16 ms | exactly the pool, 0.15 s after the close began |
| A node killed, then restarted | 2 | `Busy(Unreachable)`, naming it, in 1.0 s | exactly the pool, 5.9 s after the node was back |
| A node frozen, then resumed | 2 | the same, in **1.9 s** | exactly the pool, 5.9 and 6.0 s after the node was back |
| No close, as a control | 1 | | short by exactly the pages still held |

Every page of a closed client answered `Closed` to a read, a write and `check`. Dropping it later returned nothing twice.
No page had two holders, and no other client lost a lease. A frozen node delays a close for nearly two seconds, not the one
that [many-machines.md](many-machines.md) suggests. The documents in `docs/` promise no time for that.

Still untried here: `Busy(Stalled)`, a close at full size or a long one, and a crash during a close. The other gaps remain.
