# Memory rises to its high-water marks

**Status:** measured. The library is unchanged. The soak is `workloads/soak.toml`, and the samples are in `testing/lab/src/local/samples.rs`.

## The problem

In [a run of fifteen minutes](runs/footprint.md), the largest client grew by 1 MiB and the p99 rose from 2.0 to 2.3 us. Nobody knew why, or whether the growth would stop.
That run had no faults, shared its machine with other work, and reported only the largest client.

## The hour

    keelring-lab bench workloads/soak.toml --json                              # the library of a64cfed
    keelring-lab bench workloads/soak.toml --json --via nothing --seconds 2700 # the control, on the same machine

The machine had 8 cores and nothing else to do. The fleet was 32 clients of 48 threads, which moved 2 M pages a second each way. The run had 390 kills, 240 pauses, 240 cuts,
30 evictions and 30 limits of clients, 36 faults of servers, and 12 pauses of wardens. Only 12 of the clients could be killed, so the other 20 lived for the whole hour. We call those the *old* clients.

**No promise was broken, all ten kinds of violation were checked, and the drain found every page.** With so many faults, some page had an excuse to be late for 93% of the time.
Each figure below is the median of the five minutes that end at its time. Memory is private resident memory in MiB, averaged over the processes of one kind.

| Minute | 5 | 10 | 20 | 30 | 40 | 50 | 60 |
|---|---|---|---|---|---|---|---|
| p99, us | 1.60 | 1.60 | 1.47 | 1.50 | 1.47 | 1.53 | 1.47 |
| Ledger segments on a server | 2,891 | 2,891 | 2,854 | 2,884 | 2,843 | 2,880 | 2,838 |
| Seats in use | 37 | 37 | 37 | 37 | 37 | 37 | 37 |
| An old client's open files | 37 | 33 | 30 | 29 | 30 | 29 | 30 |
| A memory node | 12.4 | 13.3 | 13.6 | 13.2 | 13.7 | 13.6 | 14.1 |
| A warden | 14.0 | 14.5 | 15.9 | 16.5 | 16.9 | 17.0 | 17.0 |
| An old client | 27.9 | 29.7 | 30.7 | 31.4 | 31.7 | 32.0 | 32.1 |
| The same with an allocator that does nothing | 11.6 | 11.8 | 11.9 | 12.0 | 12.2 | | |
| The benchmark's own process | 27 | 54 | 75 | 101 | 136 | 161 | 196 |

The p99, the ledgers, the seats and the files are level. So the earlier rise of the p99 was probably that machine's other work.
The benchmark's own process grows without bound, because it keeps the history for the checker.
**Memory is not quite level.** An old client grew by 0.7 MiB in the second half hour, and by 0.14 MiB in the last ten minutes.

## Where the growth is

We ran the same workload with every fault four times as often, and took two more measurements. A preloaded library logged the bytes that `malloc` had handed out, which we call *live* bytes.
And `heaptrack`, attached to a client after four minutes, named every allocation of the next four minutes that was still live at their end.

- **A warden's live bytes stayed at 1.9 to 2.0 MiB for half an hour**, while its resident memory rose to 17 MiB. A warden frees a dead client's ledger after each reclaim, but
  [its heap is never trimmed](76-heap-headroom-for-the-background-thread.md). So its resident memory is that of its largest reclaims so far. The 80 KiB of live growth fits the settings, which remember up to 128 evictions and 256 limits.
- **A memory node's live bytes fell** over the run.
- **In a client, no allocation site piled up objects.** Of the 3.7 MB that `heaptrack` found, 1.8 MB were the ledger's buckets, which are rewritten all the time and are bounded by the pages held.
  Another 0.8 MB were four single doublings of the reserve, the outbox and their buffers. The load generator had 1.2 MB. All other sites together had under 0.1 MB.

So a client's buffers keep the size of the largest burst that they have seen. A random load sets new records ever more rarely, which gives growth that slows down without a clear end.
The load generator alone shows the same curve, and grew by 0.26 MiB in the control's first fifteen minutes.

## The options

These runs have faults four times as often, on 4 cores. The figures are an old client's MiB, about five minutes into the run. The policy changed between the first row and the others.

| Option | Live | Resident | |
|---|---|---|---|
| The load generator notes every page of a lost lease, in a buffer that each thread keeps | 28.1 | 31.9 | This was the largest single site. The hour was run before these notes existed. |
| Shrink that buffer after each run (3c96e86) | 26.8 | 35.6 | It was worse than we expected, because `malloc` keeps the freed memory in each thread's arena. |
| **Note only two pages of each lost lease** (013c9da) | 26.3 | 33.6 | Chosen. The recorder kept only those two anyway. |
| Shrink the library's own buffers, or trim its heap | | | Not built. A worker may still be reading an old ring of the reserve, and a trim is the system call that decision 76 avoids. |

## What we got wrong, and what is open

- We first took the warden's rise for a leak, because it was nearly linear for twenty minutes. Only the live bytes showed otherwise.
- The first control ended after 49 s, because the benchmark tried to set a limit on a pool that did not exist. It now leaves such faults out.
- An hour cannot show that the growth ends. We have only shown that it slows, and that we found nothing that accumulates.
- The hour was run before clients reused their own returns. The final policy had only the shorter runs above, in which an old client was about 2 MiB larger.
