# Polling does not bring reads up to plain sockets

**Status.** The target of 0.95 is still missed. Neither design below was adopted.

## The first design: a busy reader stays awake

Waking an idle virtual core costs about 35 us, and we guessed that a large reply wakes its reader several times. In [the patch](592/polling.patch), a thread polls for up to 150 us,
but only while it does nothing except wait for prompt replies, and no other thread wants its core.

These are three runs in turn of `keelring-lab data --rounds 1 --seconds 0.35`, on 32 quiet cores over loopback TCP. Speeds are shares of plain sockets.

| Case | Reads | Reads, polling | Writes | Writes, polling | The caller's CPU for a read, us: sockets; ours; polling |
|---|---|---|---|---|---|
| `4KiB-x1` | 0.90, 0.78, 0.66 | 0.81, 0.95, 0.86 | 1.40, 1.35, 1.18 | 1.25, 1.52, 1.37 | 18; 25; 64 |
| `4KiB-x16` | 0.81, 0.86, 0.93 | 1.35, 1.34, 1.24 | 0.87, 0.86, 0.98 | 0.96, 0.97, 0.92 | 40; 46; 72 |
| `4KiB-x1-depth64` | 2.44, 2.22, 2.18 | 2.40, 2.25, 2.66 | 3.63, 3.32, 2.94 | 3.09, 3.22, 3.55 | |
| `256KiB-x1` | 0.68, 0.57, 0.74 | 0.85, 0.89, 0.85 | 1.27, 1.47, 1.03 | 1.37, 1.25, 1.17 | 59; 81; 171 |
| `256KiB-x8` | 0.67, 0.68, 0.67 | 0.71, 0.62, 0.81 | 0.87, 0.81, 0.90 | 0.95, 0.86, 0.97 | 74; 124; 168 |
| `8MiB-x8` | 0.93, 0.99, 0.87 | 1.10, 1.01, 1.05 | 1.12, 1.23, 1.10 | 1.17, 1.21, 1.17 | 2,400; 2,900; 4,800 |
| `4KiB-x1-beside-bulk` | 1.35, 1.35, 1.62 | 0.94, 0.92, 1.28 | 1.43, 1.75, 1.48 | 1.44, 1.60, 1.88 | 40; 33; 56 |

Polling lifts two cases of reads over the target, and drops one below it. It costs the caller 1.4 to 2.6 times the processor time. A lone read's median gets *worse*, from 35-49 us to 61-63 us,
probably because a sleeping reader lends its warm core to the node. So it lost. Sixteen channels moved no read beyond the runs' scatter.

## The second design: one wake-up for each reply

A preloaded library set `SO_RCVLOWAT` to the reply's length. On three cores, `256KiB-x1` then read at 0.90, 0.69, 0.57 and 0.65 of plain sockets, against 0.60, 0.73, 0.75 and 0.58 in turn. The first pair misled us.
A read usually sleeps once or less anyway, and a run with 0.03 sleeps for each read still got only 0.75. **So the guess was wrong: wake-ups are not why large reads are slow.** The node's send remains the suspect.

## Why many threads get 0.4 on few cores

One run of `4KiB-x16` on three cores, under `perf stat`, with the setup included:

| | Calls | Context switches for each | Migrations for each | Cores in use |
|---|---|---|---|---|
| Plain sockets | 323,000 | 2.7 | 0.004 | 2.9 |
| Keelring | 131,000 | 2.2 | 0.11 | 2.3 |

The kernel has 85% of our samples, with 35% at the ends of its locks and switches. No function of ours has over 1.2%. Two, eight and sixteen channels gave 0.42, 0.54 and 0.46.

We infer that a plain socket's two threads settle on one core, and hand it to each other. A node's worker serves many callers, so its wake-ups cross cores. A server on another machine would give plain sockets no such gain. That was not tried.

## First writes, and parcels

[`592/run`](592/run) times one thread through C, on three cores, against `memnode --populate`. These are the medians of three runs, in us.

| | First write | Later write | Read |
|---|---|---|---|
| TCP, 4 KiB | 93, 79, 82 | 83, 79, 82 | 63, 96, 81 |
| TCP, 256 KiB | 123, 139, 129 | 116, 132, 119 | 119, 129, 114 |
| The stand-in, 4 KiB | 4.8, 5.3, 4.9 | 4.5, 4.9, 4.7 | 4.6, 4.1, 4.7 |
| The stand-in, 256 KiB | **136, 128, 146** | 22, 24, 23 | 22, 27, 24 |

On TCP a first write costs 0.99 to 1.12 times a later one. On the stand-in a large one costs 5 to 6 times as much. There the client's own process executes the verbs, so we suspect its page faults, which a NIC would not have.

A read of an open parcel costs the background thread no round trip. Its caller sends two lists: the bytes, and the check behind them. By the code, those share a round trip on TCP. Python was not timed.
