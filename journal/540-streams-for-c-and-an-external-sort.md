# Streams for C, an overflow, and an external sort beside Valkey

## The problem

A C++ sort that spilled to pages had to write its own write-behind, read-ahead and gathering, and then took 0.7 of Valkey's time.
It failed when the pool was full, and could not ask beforehand. Only DataFusion's adapter could continue on disk. The aim was half of Valkey's time, with no buffering in the sort.

## The limit

With blocks of 256 KiB, a worker spent 2.3 s of 4.3 s waiting for Valkey. The rest is sorting. So half is nearly the limit: a store that cost nothing would give 0.40 to 0.46.
The stream must keep almost all its work off the worker's thread. That is why C has `keelring_view_stream` beside the read that copies: the wait for 1 GiB fell from 0.24-0.34 s to 0.19-0.20 s, on a busy machine.

## Results

`scripts/sort-bench`, at 025cb78a, on a quiet machine of 32 cores (AMD EPYC), over loopback TCP. Three workers each sort 1 GiB of rows of 128 bytes, and check their order and contents.
The pool has four servers. Valkey 9.1.0 is from conda-forge, with its default of one thread, and gets one blocking command for each block. Seconds, three runs in turn after one that warms the memory:

| Store | 256 KiB | Of Valkey's | 32 KiB | Of Valkey's |
|---|---|---|---|---|
| Valkey | 5.63, 5.86, 5.02 | | 12.54, 11.88, 12.46 | |
| Stream | 2.82, 2.67, 2.49 | **0.47** | 2.70, 2.67, 2.81 | **0.22** |
| Stream, two copies | 3.04, 2.77, 2.98 | 0.53 | 3.08, 3.26, 3.03 | 0.25 |
| File in the page cache | 2.99, 2.43, 2.81 | 0.50 | 2.11, 2.09, 2.12 | 0.17 |
| *With three cores for the sort, and one for all servers* | | | | |
| Valkey | 4.62, 5.16, 5.51 | | 11.03, 11.78, 11.14 | |
| Stream | 4.60, 4.36, 3.73 | **0.85** | 4.03, 3.59, 3.44 | 0.32 |
| File in the page cache | 2.51, 2.70, 2.42 | 0.49 | 2.06, 2.14, 2.06 | 0.19 |

So with 256 KiB the aim is only just met, and only with cores to spare. Without those, the I/O threads take their time from the workers, and four nodes share one core.

## What each change gained by itself

The same machine, 256 KiB, three rounds. The *burst* sort gathers a whole run of 32 MiB before it appends any, so its writes overlap with nothing.

| | The example | The burst sort | Its wait for reads |
|---|---|---|---|
| Valkey | 13.54 (cause unknown), 5.05, 4.42 | 5.25, 4.70, 4.57 | 1.07, 0.96, 0.84 |
| As above | 3.44, 2.50, 2.75 | 3.34, 2.77, 2.97 | 0.30, 0.15, 0.17 |
| Eight chunks behind, not two | 2.70, 2.34, 2.59 | 3.06, 2.53, 2.83 | 0.18, 0.16, 0.16 |
| Chunks of 1 MiB | 3.22, 2.42, 2.52 | 2.90, 2.59, 2.86 | 0.20, 0.18, 0.20 |
| A read's checksum on the I/O thread | 2.72, 2.52, 2.42 | 2.91, 2.65, 2.61 | 0.08, 0.08, 0.08 |

In the last two rounds the unchanged stream took 0.49 and 0.62 of Valkey's time, and the burst sort 0.59 and 0.65. It always ran first, which may have cost it a little.

Larger chunks lost: they added 150 MiB for 96 readers. The other two were kept, for about 5% each. They were not timed together on that machine.
Eight chunks would be 4 MiB for each of an engine's hundreds of partitions, so a stream gets them only while the process is writing fewer than 32.

## The overflow

The adapter kept a second file behind the stream, and its readers had to skip bytes that they had already been served from local memory. Now a chunk's place is either pages or an offset in a file.
Seeks, checksums and the undoing of a failed append then work unchanged, and a drain can move a chunk to disk too.

- A stream stays on disk after its first refusal. Each further try could cost `full_wait`, or the whole deadline.
- A plain directory was not enough for DataFusion, whose limit on its disk would have stopped counting. So `Overflow::file` takes the engine's own writer.

## Free space

| Source | Why not |
|---|---|
| The counters of the client's own rings | They cover only its homes, and count a short batch as a full one. |
| The board | It has steps of 26%, needs a warden, and does not exist in a small pool. |
| **A snapshot of each server, as `keelring status` takes** | Chosen. It costs a connection to each, 32 at a time, but nothing on the background thread. |
