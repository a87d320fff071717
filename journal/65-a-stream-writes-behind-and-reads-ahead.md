# A stream writes behind and reads ahead

**Status:** adopted, in 37615a2, as `keelring::stream`. It builds on [23](23-spill-to-a-checksummed-stream.md).

## The problem

DataFusion spilled more slowly to the pool than to a local file, typically by a third to a half. Each append waited for its chunk to be
written, each read waited for its chunk to be fetched, and all of them shared the background thread.

## The choice

A stream keeps two chunks in flight each way, as submitted transfers. A chunk that is being written keeps its bytes, so a write that fails
is repeated on freshly grabbed pages. A read ahead that fails is simply forgotten, and the ordinary read that follows finds out why.
The adapter takes a chunk that has already arrived without going to a blocking thread.

An append can now succeed and its write fail later. The stream then fails for good, as it did before, at the next append, flush or trim,
or when a reader comes to that chunk. So the test of an outage now asks for the error from an append and a trim together.

## The numbers

    CARGO_PROFILE_DEV_OPT_LEVEL=2 scripts/datafusion --times --scale 2 --memory-mib 1024 --partitions 8 --repeats N

Each cell has the seconds of consecutive runs, on one pool that starts out untouched.

| Option | Machine | Query | Page cache | Synced files | The pool |
|---|---|---|---|---|---|
| One bulk channel for each server's I/O thread | busy | aggregation | 2.6, 2.3, 2.3 | 2.8, 3.0, 2.8 | 2.9, 3.3, 2.6 |
| The same, on a smaller pool that is warm by the third run | busy | aggregation | 3.4, 3.2, 2.6, 2.3 | | 5.8, 4.1, 3.4, 2.2 |
| **Four bulk channels** | busy | aggregation | 2.2, 2.7, 2.5 | 2.7, 3.8, 3.1 | 2.2, 3.0, 3.1 |
| | busy | sort | 5.7, 7.2, 2.9 | 5.2, 5.4, 3.0 | 3.5, 5.2, 2.6 |
| | quiet | aggregation | 3.7, 4.0, 4.2, 3.0, 4.0 | 3.4, 4.7, 4.7, 5.0, 4.5 | 3.9, 4.1, 3.4, 4.2, 4.0 |
| | quiet | sort | 13.2, 8.5, 8.8, 6.9, 6.0 | 4.2, 5.8, 5.5, 6.1, 6.1 | 7.1, 6.0, 3.8, 4.9, 5.3 |

The goal was 1.1 times the page cache. The quiet medians give 1.02 and 0.62, and the busy ones 1.21 and 0.62. The sort's figure says more about
the page cache on these virtual machines than about the pool.

With one channel, the first runs on a pool were the slow ones. A node must then fault in every page that is written, and it serves a channel on
one thread. So an I/O thread now has four bulk channels. We did not compare one and four on a quiet machine.

## What failed

With eight partitions, DataFusion's `FairSpillPool` often failed the sort, with files and more often with the pool: the partitions that start
or merge first take all the memory. The example therefore gives each operator that can spill a fixed share when there are several partitions.
The first two rows above still used `FairSpillPool`.
