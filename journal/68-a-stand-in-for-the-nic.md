# A stand-in for the NIC, in which the requester executes its own verbs

**Status:** adopted, in `testing/stand-in`.

## The problem

The RDMA transport had run only on Soft-RoCE, in a guest with one emulated processor and four clients.
That shows that the verbs are used correctly. It cannot show speed, true parallelism or a large fleet.
It also lacks what a ConnectX does: slow firmware, resets, a long retransmission, and READs that overtake.

The binding loads `libibverbs.so.1` at run time. So a library of our own, first on `LD_LIBRARY_PATH`, runs the
shipped code unchanged. The question was who should execute the verbs.

## The options

Only the last was built. On paper, the others fail a requirement, whatever their speed.

| Who executes a verb | Why not |
|---|---|
| A thread in the server's process | A stopped server would stop its NIC, and that difference from TCP is the one that matters most. |
| One process that plays all NICs | It would have to reach every client's private buffers, and spin on several of the 32 cores that the fleet needs. |
| A thread in each client | 640 more threads, and two wake-ups of 10 us or more for a round trip of 3 us. |
| **The posting thread, at once; only the completion is delayed** | Chosen. A read of 4 KiB takes 3.8 us through the whole library. |

## The catch

A thread that executes its own WRITE can be stopped after it has checked the peer's queue pair, and go on
copying long after that queue pair was revoked. No NIC does that. The fault tests stop processes all the time, so
the stand-in would have reported corrupt pages that were its own fault.

A lock does not help, because the revoking node would wait for the stopped holder. So the check and the copy are
one restartable sequence: the kernel sends a thread that loses its processor back to the check.

| `a_client_that_is_stopped_within_a_write_lands_nothing_after_its_revocation` | |
|---|---|
| With the sequence | passes |
| With the store to `rseq_cs` in `dma.c` replaced by `nop` | fails: stale bytes land three seconds late |

A device must also stop when its process is killed. The same sequence checks the word of a robust mutex, which the
kernel changes when the mutex's owner dies.

## Wrong guesses

- The first form of that test passed without the sequence. Its writers slept between lists, and so were hardly ever
  stopped in mid-copy. They now write flat out from a registered buffer.
- We thought that the old transport would run on the stand-in as it was. Its node offered a word on the heap, which no
  other process can map. That word moved to a mapping of its own (01b996e), which is also better on a NIC.
- Tidewell's 1 TiB cannot be pinned on one machine, and a stand-in that only pretended to pin would hide a tmpfs that
  is too small. So the stand-in pins, and the transport gained a real setting, `on_demand`, which the benchmark uses
  for regions that do not fit.

## The first runs

These are at b3028c2 on a quiet machine with 32 cores, except the storm, which ran at a4d36d5 on a busy one.

| `scripts/stand-in keelring-lab ...` | Result |
|---|---|
| `bench workloads/tidewell-rdma.toml --seconds 8 --set warm_up_s=3`, twice | 25.52 M pages/s; p99 0.86 and 0.93 us; 0.033% and 0.038% misses; 7.3 cores in background threads, 1.5 in servers; no violation (the second run had no final drain) |
| `bench workloads/storm.toml --set 'pool.rdma={}'` | no violation |
| `data --rdma --systems keelring`, with `STAND_IN_PREFAULT=1` | 4 KiB: 3.7 us to write, 3.8 us to read; 256 KiB from one thread: 8.3 GB/s; from eight threads: 17 to 19 GB/s |

The servers execute no verb, so their 1.5 cores are the price of the keep-alive's pings.

## What it found at once

The conformance suite assumed in two cases that a READ never overtakes an atomic or a READ. Those cases now have the
fence that the ordering table asks for.
