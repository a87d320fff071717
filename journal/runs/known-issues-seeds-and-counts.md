# The seeds and counts behind the known issues

[The README](../../README.md#known-issues) has one line for each open bug. This page has the evidence for those that no test shows, as it stood at 80dc559a. Most of it was on a page of its own, `docs/known-issues.md`, which that commit still has.

## Seeds and counts

| What was seen | Where, and how often |
|---|---|
| On 128 servers with too much demand, a client starved, and a grab took seconds. | One of seven runs of `keelring-lab bench workloads/full-32.toml --with workloads/on-128.toml --via c --seed 811` on eight cores. Seven of nine independent workloads had grabs of up to 1.1 s. |
| In an exhausted pool of 36 servers, returned pages needed up to 3.9 s. | Two of four runs of `testing/history/run --seconds 100 scarce-large` on busy cores. |
| A fleet that starts against overloaded nodes did not recover. | Every seed of `homes/handshakes-time-out`, which no suite runs. |
| Closes failed when a fleet closed at once on 400 busy servers. | About a sixth of the closes in one run. |
| A put that should not wait for room took 0.4 s to be refused. | 2 of 1,500 simulated runs. |
| A client stayed connected to about half of the servers. | Fresh seeds of `homes/shortage`. |
| A free during a drain never ended. | `moves/free-in-a-move`, seed 43001221 at c736851c, which was 1 of 1,500 seeds. |
| A connection broke on a link that the promises allow. | `leases/one-narrow-queue`, seeds 43000179 and 43000189. |
| A sick server was shunned for too long. | `homes/sick`, seed 43000021, and `homes/sick-in-a-full-pool`, seed 43000002. |
| A group outlasted its deadline, or ended 2 ms early. The checker may be wrong. | `homes/parcels`, seed 42000193, and `groups/rejoin-interrupted`, seed 42000002, at 1aeefb73. |
| A dead client's pages or group came back late, for no known cause. | [A few simulated runs](strict-checks-and-fresh-seeds.md). |

## Findings of the history check

[That check](history-check-of-every-promise.md#what-the-runs-found) objected to three calls. The first has since been traced. We have not proved whether the other two are bugs of the pool or of the check.

| What was seen | Scenario and seed |
|---|---|
| A cut-off client read a parcel after another had been told that it was gone. `cut_off_reader_reads_a_gone_parcel` now stages that. | `splits`, 7423 |
| One read of a stream took 2.9 s with a timeout of 2 s. It probably waited once for each of two chunks. | `storm`, 7411 |
| One put failed as a rack was wiped. Its servers were probably killed just as it began. | `x-pairwipes`, 7430 |

## Faults that we only suspect

These come from reading the code, and no run has shown them.

- A deposed leader can lower a server's mark, because `keep_mark` never asks whether the word that it replaces is later than its own.
- `keelring recover` can forget a server, if every server that stored its addition is given up.
- A cut-off client can use up its program's threads and files, since each dial of a host name starts a thread.
- The wardens' work for silent clients has no bound, and runs on the thread that sends Raft's heartbeats.
- A dead warden's claimed pages stay away for as long as its seat is borrowed more often than once in 30 s.
- A process that dumps core keeps its pages until the dump is over, or its lease is.

## The tests on the build of 80dc559a

Each of the 96 new scripts showed its symptom on the cores that CI gives it. Those in `scripts/test all` took about 6,000 seconds of reserved cores together, and the build of 94b4ce5a took 800 s of processor time.

We ran 42 of them again, with two scripts on each core. `key_status_passes_while_wardens_lack_the_operators_key` then failed in its set-up, because one particular warden won none of 30 elections. So it is marked `sometimes`. The other scripts with that mark have it because, by reading, they depend on a race or on load.

`crowd_of_distant_callers_starves` and `far_caller_misses_seldom_returns` did not show their bugs in their one run.

## Tests that did not show their bugs

- **Transfers that fail when a connection breaks.** A router reset one in 101, and then one in 13, of a client's packets to its server for 20 s. No read of one page through the C library failed.
- **Wardens that were removed while they were only cut off.** The two went on deciding, and a job stored a pair. After the cut, the job could still list and read it. After `keelring recover`, its list gave an error, and the pair could still be read.

## The entries that have the details

- [1062. A silent minority stops no addition and no list](../1062-a-silent-minority-stops-nothing.md)
- [Where the time goes](../1160-where-the-time-goes.md)
- [A client that is being served sweeps too seldom](../1201-a-served-client-sweeps-too-seldom.md)
- [Openings follow their answers](../1220-openings-follow-their-answers.md)
- [1243. No refusal guarantees a place for every repair](../1243-no-refusal-for-places.md)
- [552. The proxy keeps its batch until a newcomer waits](../552-the-proxy-waits-for-a-newcomer.md)
- [670. An errand wakes nobody](../670-an-errand-wakes-nobody.md)
- [The plug-in rolls later map stages back itself](../830-spark-rolls-back-what-it-can.md)
- [New jobs run while a server stays away after a cold start](../920-new-jobs-beside-an-absent-server.md)
- [A long lease cannot be timed to within 5 s](../bug-drift-of-a-long-lease.md)
- [Each change of leader stretches a keep time](../bug-failovers-stretch-a-keep-time.md)
- [An evicted client came back through a server that had missed its eviction](../bug-forgotten-eviction-missed-a-server.md)
- [An idle client kept a page for 5 s, and a small grab went uncounted](../bug-kept-page-outlasted-its-caller.md)
- [A cut-off client was late to use a server that was back](../bug-late-to-use-a-server-that-is-back.md)
- [Late volumes showed an older pool](../bug-late-volumes-showed-an-older-pool.md)
- [A link that has become longer slows transfers](../bug-longer-link-slows-transfers.md)
- [Many deaths in a row make pages late](../bug-many-deaths-in-a-row.md)
- [A narrow link to several servers cost a first lease](../bug-narrow-link-to-several-servers.md)
- [A changed route outlived its server](../bug-route-outlived-its-server.md)
- [Callers starved that asked seldom, or from far away](../bug-seldom-and-distant-callers-starve.md)
- [Breaking sick servers, TLS and wide pools](breaking-sick-servers-and-tls.md)
- [Every promise, and the record that judges it](history-check-of-every-promise.md)
- [Fresh seeds after the client for a full pool](seeds-of-the-full-pool.md)
- [Checks that were made strict again, and 200,258 fresh seeds](strict-checks-and-fresh-seeds.md)

## Tests that have failed once, unexplained

- Seed 141 of `homes/distant-comeback` took 1.01 s on a build whose leader posted a few more READs. The tree's build passes it, with little to spare.
