# Check every page, from only what clients saw

**Status:** adopted, in `c6299fd` and `f77fd30`. [Decision 77](77-what-the-checkers-excuse.md) has since narrowed what the checker excuses, and
[decision 80](80-a-benchmark-that-sees-uneven-traffic.md) has changed the load.

## The problem

The benchmark has two jobs that pull against each other. It must check every page, and it must be
cheap enough to share 32 cores with the allocator at 25 M pages/s each way: about 400 ns a page for
grabbing, timing, checking and returning. All figures here are from a shared 32-core machine that
was busy with other work (load average 20 to 300), so they show proportions and no more.

## The options

Every grab and return is entered in an ownership table that all clients share.
The table's misses in cache and TLB are the largest cost that we control. Workers' processor time for
each page, library calls included, in two rounds of
`bench workloads/tidewell.toml --seconds 4 --set warm_up_s=1 --set clients.count=16 --set load.pages_per_s=5e6 --set pool.pages_per_server=16777216`:

| Table | ns a page |
|---|---|
| huge pages, entries loaded ahead of the swaps (shipped) | 350, 1184 |
| huge pages, x86 prefetch instruction | 339, 347 |
| huge pages, nothing ahead | 431, 524 |
| small pages, entries loaded ahead | 422, 421 |

The 1184 came with a p99 of 6.8 ms, at a moment when the machine was swamped. A plain load does about
as well as the instruction, and needs neither `unsafe` nor a second version for other processors.
Shared memory gets huge pages here only through `MADV_COLLAPSE`, since `shmem_enabled` is `never`.
At a tenth of Tidewell (64 x 48 threads, 2.55 M pages/s) the workers took 1.0 and 1.2 cores in two runs.

## The choice

The table lies on huge pages, and a worker loads its entries ahead of the swaps. The checker reads only that table and the clients' logs, and never
the allocator's own records. It convicts only what those prove. The sections below give the rules.

## Wrong guesses

Our first rule for a dry pool almost never fired, and once it had fired it blamed the allocator for a slow probe. Faults that were spread evenly left three of the ten
checks unable to fire. [Judging only what is proved](#judging-only-what-is-proved) has both stories.

## A cheap generator

- **Runs.** A wake-up costs tens of microseconds on this machine, so a thread grabs 256 pages each
  time, call after call. The report says so. A run has about 107 calls, so p99 is roughly the first
  call after a wake-up, with cold caches. Runs arrive as a Poisson process, which is harder on the
  reserve than evenly spaced ones.
- **One clock reading a call.** The reading that ends a call begins the next. Times therefore include
  a reading and a turn of the loop: p50 is 0.09 us, and part of that is ours.
- **No histogram for each thread.** A thread notes raw times and hands them to one histogram a process
  after the run. 30,720 histograms would each be cold at every wake-up.
- **One log, appended to each second,** and at once for anything alarming. A SIGKILL loses under a
  second of counts. Shared-memory counters would lose nothing, but need a fixed layout and a second
  format for runs on many machines. With a log, both modes add up the same records.
- **Two bytes a page** in the ownership table: a lease's short name, or the time of the return in
  1/32 s. So one swap finds a double hold and also says how long the page was nobody's.

## Judging only what is proved

**Who is live?** A client cannot see its lease's expiry. But a call that succeeded shows a renewal
within the last second (promise 5), so the lease lasts three more. That one rule separates a double
hold from a rightful reclaim after kills, freezes and cuts. It must be applied to *both* parties: a
client that freezes between its grab and its entry in the table wakes up and displaces the rightful
holder. For the same reason holders enter all their pages again before [the final count](33-count-lost-pages-after-all-have-stopped.md).

**Lateness needs a witness.** The ring is first in, first out, so a page that was nobody's for 18 s
(seen in the storm) has usually just waited its turn. It is late only if somebody went without in the
meantime: an Empty, or a probe that asks for everything and runs dry. And it may have been in a
struck client's reserve, which nobody can see, so the witness must come from a calm time. That is why
the storm comes in waves with calms between them. With 68 faults spread evenly, three of the ten
checks could never fire.

**What is dry?** The first rule was "an Empty, or 250 ms without a page". Under load that almost never
happened: the other clients' returns trickle in, and in 26 s of probing in one storm the pool was
never dry. Worse, once a dry interval had begun, any refusal every 250 ms kept it going, even if the probe
was only slow to get at a stocked ring. One storm (`--set load.pages_per_s=200000`, while the load
average rose to 80) reported 266 `late_return` under that rule: pages unheld for 2.6 s. The history was
not kept, so we do not know whether the machine starved, the rule was wrong or the allocator was. That
is why there is `--history`. Now a page that had been free for over a second counts as stock and ends
a dry interval, and fresher pages do not. A probe is then dry for all but its first second. The price: a
steady stream of late pages hides itself from a probe. The pages that idle clients drop after the load
do not have that weakness ([the review](runs/changed-tests.md)).

**A hung grab** on a crowded machine is usually a thread without a core. The kernel's count of that
wait is subtracted. A thread that oversleeps by 0.4 s reports a stall, which excuses the allocator as
a pause would, so the report counts the stalls.

Each check fires on a planted history (crates/check/tests/planted.rs). Two also fired on real
processes: stopping a memory node for 4 s without telling the checker gave 13 `late_return`, and a
twin server that hands out the same ids gives `double_hold` (crates/cli/tests/bench.rs).

## Many machines

Wall clocks are read once, to agree on a start. A memory node's greeting tells its uptime, so the
moment of its start is a landmark that every machine can place on its own monotonic clock, to within
a round trip. Drift shows as bounds that cross, and widens the error. Two shares on one machine gave
a bound of 0.8 ms. No wall clock has been made to jump here; nothing reads it after launch.

Logging every hold would take gigabytes. A sample of *grabs* would rarely log both halves of a double
hold. A sample of *ids* always does, and keeps the servers' sparse regions small. With one id in
10,000, a machine with 40 clients and 1.6 M pages/s wrote 0.45 MB in 30 s. The limit is plain: between
machines, a double hold of a few pages will probably be missed, and one of a batch of 1,000 is seen
one time in ten. Raise `token_share` where that matters more than speed.

Inferring cuts from the clients' own refusals would let the allocator excuse itself. They are inferred
from the launcher's greetings instead, which do not pass through it.
