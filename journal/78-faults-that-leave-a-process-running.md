# Faults that leave a process running

**Status:** adopted, in `testing/lab/src/nemesis`, `workloads/hostile.toml` and five files of fault tests.

## The problem

Our real-process faults were kills, pauses and cuts. All three stop their victim cleanly. The
evictions of healthy clients that were found at f0d1979 came from faults of other classes: slow
servers, crash loops, exhausted files and keyless floods. No test of ours could have shown them.

## The choices

These were decided on paper. Only the chosen side of each was built.

| Fault | Chosen | Rejected, and why |
|---|---|---|
| A slow link | A TCP relay in the benchmark's own process | A delay above the transport misses its timeouts, its handshake and the page data. `netem` needs root. |
| No files | `RLIMIT_NOFILE` at the first free descriptor, set from outside | A limit of zero also breaks `poll`, which no real shortage does. |
| No memory | `RLIMIT_DATA` at the present size; an abort counts as a crash | `RLIMIT_AS` does not stop a heap that grows inside its reservation. |
| Counters near their wrap | The format starts them there, so every run crosses | A workload key would test the wraps only when somebody remembered it. |

## What they found

All runs are `keelring-lab bench`, or `cargo test -p keelring-lab --test faults NAME`, on a shared
32-core machine. "Before" is ce3033f, which had the new faults, but not yet the new failure detector
or data path.

| Scenario | Before | After | Fixed by |
|---|---|---|---|
| A server at 550 ms, with one second at 1.2 s | 4 of 8 clients evicted | none | 5aff476 |
| A first write at the file limit | 4 evictions | none | e0a9b81 |
| A crash loop (up 20 ms), with four clients 40 ms away | all 4 evicted | none | 5aff476 |
| `hostile.toml` | 11 evictions | none | 5aff476 and eed16fa |

`hostile.toml` found a defect that was new to us. After 5aff476, two clients whose own links had
round trips of 450 ms were still evicted. A long transaction outlasted the keep-alive, and the
session broke. Since eed16fa the lease is renewed beside such work.

The node's listener had been rewritten before the hostile peers existed, so they never convicted it.

### Recovery while a fault lasts

One client of six is killed, one second into a fault that lasts for 60 s. The time runs from its
lease's expiry until its seat is empty, at 5aff476, in one run each.

| Fault on the server | Recovered after |
|---|---|
| No files | 0.01 s |
| A crash loop, up 2 s and down 0.1 s | 7.7 s |
| Round trips of 550 ms | 18.6 s |
| A crash loop, up 0.3 s and down 0.1 s | the end of the fault |
| Paused for 1.4 s in every 1.5 s | the end of the fault |
| Round trips of 1.5 s | the end of the fault |

The failure detector counts very short sessions at a sixteenth, because a client that is farther
away may never get into one. So the fourth row would take about 110 s. The simulator tests that
bound, which is too long for a test with real processes.

## Wrong guesses

- We expected a crash loop to evict somebody if only there were enough clients. With 48 and with
  256 clients, all near, it evicted nobody even before the fix. Four clients that are too far away
  to get through show the defect every time that we tried, in 22 s.
- The first test of the file limit passed before the fix, because the clients had written pages
  while they filled up. The defect needed a *first* write at the limit.
- The checker first blamed the allocator for a client that had both 450 ms round trips and a link
  that was up for only 0.5 s at a time. No handshake fits into that. The checker now lets a silence
  last for ten more of the client's own round trips, which is what a resume is documented to need.
- A slow link was first tied to a process, so it vanished while its client was being replaced, and
  a test's count of faults varied. It now belongs to the client's place in the workload.
