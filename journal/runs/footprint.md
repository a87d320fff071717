# What a client costs, and whether anything grows

This is a log of runs at the commits that it names. It keeps the words and paths of that time, which
[decision 39](../39-vocabulary-and-layout.md) translates.

All of this was measured on a shared machine with 32 cores, at load averages from 35 to 400. Times are
therefore worse than they need be. Sizes and counts are not affected.

## One client alone

The benchmark's figures include its load generator, so a small program measures the library by itself, on
the full pool. We ran it four times.

    cargo build --release
    cargo run --release -p keelring-bench --example footprint target/release/keelring

- **Starting and formatting** 4 x 67,108,864 shuffled pages: 6.3, 4.7, 4.5 and 5.5 s.
- **Idle**, a client has one thread and uses 0.3 to 0.5% of a core, however much it holds.
- **Memory** is about 12 bytes a page, 8 of them in the caller's own handles:

| Pages held | Private memory, MiB | Allowed: 16 MiB + 16 bytes a page |
|---|---|---|
| 0 | 2.0 to 3.0 | 16 |
| 262,144 | 9.0 to 11.6 | 20 |
| 4,194,304 | 68.6 to 70.2 | 80 |
| 67,108,864 | 790 to 796 | 1,040 |

- **A cold grab over TCP** takes hundreds of microseconds, nowhere near the 12 us of a real fabric. It wakes the
  background thread, makes round trips through the kernel to a process that must wake too, and is woken in
  turn. Each run times 5,000, a millisecond apart, with no reserve:

| Load average | p50 | p99 | p99.9 | max |
|---|---|---|---|---|
| 260 | 236 us | 3.8 ms | 6.0 ms | 9.8 ms |
| 130 | 456 us | 4.6 ms | 10.5 ms | 17.6 ms |
| 56 | 400 us | 0.9 ms | 3.0 ms | 5.2 ms |
| 37 | 472 us | 1.0 ms | 3.0 ms | 5.4 ms |

## With bulk data

    keelring bench workloads/data.toml --seconds 5 [--set data.bulk_share=0] [--set clients.reserve_ms=0]

Three runs of each in turn, of a million calls. Data is about 200 MiB/s each way. With no reserve a worker
waits for each refill, so p99.9 shows what a refill takes.

| Reserve | Data | Misses, % | Cold grabs | Refused | p99.9 |
|---|---|---|---|---|---|
| shipped | off | 0.055, 0.041, 0.059 | 0, 5, 0 | 0, 2, 0 | 6.7, 5.9, 7.2 us |
| shipped | on | 0.054, 0.054, 0.052 | 0, 2, 0 | 0, 1, 0 | 6.4, 6.4, 7.2 us |
| none | off | 0.37, 0.36, 0.36 | 3,538, 3,394, 3,465 | 7, 14, 10 | 0.9, 0.9, 1.2 ms |
| none | on | 0.35, 0.33, 1.04 | 3,353, 3,132, 10,687 | 56, 89, 7,784 | 1.0, 1.4, 5.2 ms |

As shipped, data makes no difference to grabs. Without a reserve it does: refills have their own connection,
but share the client's one background thread with the copying, and their tail is longer. We did not time
renewals directly. One that was 350 ms late would have closed the reach; no run lost a lease, and with the
shipped reserve one grab in three million was refused.

## Fifteen minutes

    keelring bench workloads/tidewell.toml --seconds 900 --set clients.count=32 \
        --set load.pages_per_s=1.275e6 --set pool.pages_per_server=3355443 --json

That is a twentieth of Tidewell, at a46f192, with `keelring status --json` every 15 s. It moved 1.1 billion pages
each way, with no violation.

| Seconds | 0-100 | 200-300 | 400-500 | 600-700 | 800-900 |
|---|---|---|---|---|---|
| Ledger segments in use on server 0, one sample | 2,191 | 2,192 | 2,184 | 2,194 | 2,195 |
| Memory node 0's private memory, MiB | 10.9 | 11.0 | 11.0 | 11.0 | 11.0 |
| Largest client, MiB | 15.7 | 16.1 | 16.3 | 16.5 | 16.7 |
| p99 of the median second, us | 2.0 | 2.0 | 2.2 | 2.2 | 2.3 |
| Misses in the median second, % | 0.048 | 0.064 | 0.060 | 0.064 | 0.053 |

Metadata in use and misses are level. Three things are not quite:

- The largest client, load generator included, crept up by 1 MiB. We did not find out why, nor whether it stops.
- The p99 rose by two buckets of the histogram, while other work on the machine came and went.
- The region's sparse file grew from 64 to 172 MiB, as ledgers came to segments that had never been touched.
  That ends at the metadata's fixed size, 274 MiB here, which a server with pinned memory has from the start.

Over the whole run 0.54% of grabs missed, and 64% in the worst second. Nine tenths of those were dropped because
their threads, at the lowest priority, were a second behind.
