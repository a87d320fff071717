# A second reading of the final changes

A reviewer who wrote none of them traced three failures of CI, and read the fault tests and checkers that changed after 24c1a698.
CI had run at a load of 100 to 300 on 32 cores, and so did the trials below.

## The failures

### A crowd of distant callers starves

Its test had been an expected failure. It passed three runs, was made one that must pass, and failed in its first CI: a caller got nothing in 5 s, although 28,146 pages came back in the first half.
Nobody had fixed that bug, and three runs say little about a race. It is a known issue again, with its old test. The marker for tests that must pass is gone.

### 1,500 writers were told that their server was unreachable

The test was wrong. Its node and its relay were threads of the writers' process, so they shared locks with 1,500 threads that wait for a core. A higher priority, which was [an earlier guess](failures-of-the-merged-tree.md), cannot help with that.

We ran it under AddressSanitizer on two cores beside four busy loops, and sampled what the node and the relay were waiting for.

| The writers are in | Runs that failed | The longest wait for a lock |
|---|---|---|
| the node's process | 1 of 8 | In that run, the relay slept on a futex for 0.85 s. No other run had a wait of 0.08 s. |
| their own process | 0 of 24 | None of 0.08 s on a futex |

So the server really was silent, and the client was right. We did not name the lock; the sanitizer's allocator is the likely one.
The writers now have their own process. Their number, bytes, deadlines and checks are unchanged.

### Spark's jobs without wardens took 34 and 90 s

That was the load. The test compares a new JVM with a warm one. By themselves the same binaries took 12 and 14 s against 3 s, and 6 s of each went to a first query that shuffles nothing. The limit is unchanged.

But the log showed that half of the test tested nothing. Its tasks' client was meant to join before the warden died, and an empty RDD never connects that client.
With an empty SQL shuffle it does, and then the test failed for a real reason: the jobs took 39 s, and the first spent **two** write timeouts.
A put that had timed out was tried again in case its server was silent, although its seal had waited for the wardens. It is now tried again only if some server does not answer. The jobs then took 23 s, against a limit of 28 s.

## What got weaker

| Change | What it could hide | Now |
|---|---|---|
| At a play's end, an operator ends a forgotten namesake. | It ended *every* group, so a confirmed close that freed nothing would have passed. | It ends only those namesakes. |
| The stand-in's new errand workload loses packets only before its probe and drain. | It had failed with returns of 1.4 to 1.9 s, and no return is timed under loss any more. A loss does cut a link for 537 ms, but nobody showed that this explains all of the delay. | The delay is a known issue. `STAND_IN_LOSS=0.0002 scripts/stand-in keelring-lab bench testing/stand-in/errands.toml` is the run that showed it. |
| A machine of a large run skips the final count if its drain is still getting pages. | Such a run used to fail with pages that were not lost. It now passes, with no count of lost or doubled pages. | Left. The report says that `lost` is not checked, so read that line. |
| `scripts/campaign` passes despite failures that match a list of traced ones. | A new bug that has the same scene and words. | Left. It prints and counts them, and CI's seeds have no such excuse. |
| Spark's benchmark ignores the order of TPC-H's rows, and not only that of ties. | A wrong order. | Left. It counts duplicates, and the check `queries` still compares the order. |
| Keelring avoids BBR on loopback. | It favours us against memcached's server, and against Spark's and Dask's own shuffles on one machine. | Left, and [recorded](../671-where-a-reads-time-goes.md). Plain sockets and Valkey get the same help, and Redis was measured both ways. |

## What is as strict

| Change | Why |
|---|---|
| `hasty_reads.py` became a Rust test. | It has the same 20 pauses and deadline, and also checks the bytes. |
| `restores.py` became two Rust tests. | One has the same hard link, and the other a real block device. Both skip where namespaces are forbidden. |
| `cut_off.py` became `homes/cut-off`. | It has the same 32 servers and limit of 60 a second. Its servers are silent where the old ones hung up, so we also ran the old test once. It passed, with 52 dials a second. |
| Two far callers' tests were retuned. | Both are expected failures, and were made to show their bugs again. The passing scene at 250 ms is new. |
| `scripts/sanitize` uses PID namespaces. | It suppresses nothing any more. |
| The simulator's checkers excuse more. | Each excuse names its case: a borrowed seat, a client without a seat, a server that nobody watches, a give that has committed, a join during a restore. No simulated client has the borrowed seats' id. |
| The scenes of names and strays moved. | The expected failures among them must now pass. A sleeper's seal after a forgotten close must now be refused. |
| A loom model and a planted bug of errands went. | They went with their wake-up. A new model, three planted bugs and `grabs/errand-leftovers` cover what replaced it. |
| The lab prefetches its owners' table, and picks returns in batches. | Every page is still claimed and released, and the picks are the same. Redis runs through the same worker. The lab's own cost fell, so compare two commits only with one lab. |
| `cold-grab --run` and `data --apart` are new. | Their defaults time the same calls as before. An errand now leaves its adoption for later, which a single grab's time does not show. |
| A planner's test of large grabs has new numbers. | The window now keeps four such grabs, and the test follows that policy. |
| The outsider is one program. | Its judges only moved. Fewer answers are forged only in the new run after an upgrade. |

## Reduce tasks that begin at different maps

`MapOutput.staggered` rotates the list of outputs, so each is read once, and each frame is checked against its own map's id.
A retry can see another order, if outputs have moved to files or their compressed sizes have changed. Spark's own reader promises no order either: it sorts after the read, and before it deals rows in turn.
A shuffle to one partition, as for a limit, begins at the first map. Shuffles of RDDs are not rotated. This was read from the code, and no trial forced another order.

## A third reading

Somebody else read this review's own three changes. The 1,500 writers keep their load and all their assertions, and the parent demands that exactly one test ran.
Spark's check now makes the join that it had only claimed. The plays' clean-up ends fewer groups than before. None is weaker.
