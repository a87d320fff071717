# A query engine spills to an append-only, checksummed stream

**Status:** adopted, in `12ce985` and `4f3cd61`. The stream now also writes behind, reads ahead and seeks (decision [65](65-a-stream-writes-behind-and-reads-ahead.md)), so the
times below are out of date.

## The problem

A real engine should be able to use the pool. DataFusion lets us supply its spill files,
and asks three awkward things of them. It reads some while it still writes them. It decodes what it reads
without validation, so a wrong byte is undefined behaviour and not just a wrong row. And it knows
nothing of leases.

## The options, and the choice

These choices were made on paper.

| Question | Choice | Why not the other |
|---|---|---|
| How does a reader see a partial page? | The tail stays in local memory, and readers are served from it | Writing it on each flush means rewriting a page that a reader may be reading, or wasting the rest of it. Readers are in the writer's process anyway. |
| Where are the checksums? | In local memory, one for each 512 KiB | In the page, another stream's checksum would be as valid as ours. |
| What follows a failed write? | Fresh pages, perhaps of another server | Trying the same pages again waits for a server that we do not need. |
| What follows a failed append? | All later use fails | A reader would take the stream for a short one, and rows would go missing. |
| When is the pool full? | After 1.5 s of Empty | A merge drops its inputs just before it writes again, and a return may take a second. |
| Read ahead? | No | A reader that ran ahead of a growing file would report its end too early. |

A transfer is 128 pages in flight at once. We did not sweep that size, and transfers do not overlap the
engine's own work. That is the first thing to try if the gap below matters.

## Times

Seconds, on a shared and busy machine (load 20 to 180 on 32 cores), over loopback TCP; the disk's files
fitted in the page cache. `scripts/datafusion --repeats 3` with the flags shown, but for the last row,
which is its example program run by hand.

| | No limit | Local disk | The pool |
|---|---|---|---|
| **all optimised, `--scale 1 --memory-mib 256`** | | | |
| sort | 7.6, 9.3, 6.9 | 6.4, 10.1, 9.0 | 9.5, 9.5, 8.7 |
| sort, an earlier try | 11.5, 7.2, 10.4 | 5.5, 8.4, 6.3 | 11.8, 8.2, 9.5 |
| aggregation | 5.5, 5.5, 4.3 | 7.5, 5.9, 6.8 | 7.7, 6.3, 8.0 |
| **all optimised, the default scale** | | | |
| sort | 1.0, 1.1, 1.1 | 2.0, 1.8, 1.9 | 2.6, 3.0, 2.5 |
| aggregation | 1.0, 1.0, 1.0 | 1.4, 1.2, 1.4 | 1.4, 1.4, 1.8 |
| **the default build and scale** | | | |
| sort | 1.0, 1.0, 1.0 | 1.6, 1.4, 1.5 | 3.8, 2.4, 2.0 |
| aggregation | 2.0, 2.1, 2.0 | 1.9, 1.9, 2.0 | 1.8, 2.2, 2.6 |
| **all optimised, scale 1, 256 MiB, `--partitions 4`** | | | |
| aggregation | 1.6, 2.0, 1.8 | 2.4, 2.7, 2.8 | 4.6, 3.6, 3.8 |

The page cache wins. We have measured neither a disk that has to write, nor real verbs.

## Wrong guesses, and what failed

- **Several partitions.** With four, DataFusion's last merge sometimes finds that the sorts have taken
  all the memory, also when spilling to disk: the sort failed with 256 MiB, passed with 128, and later
  failed with 128. So the script uses one. With four, the aggregation gave the right rows from the pool
  three times out of three.
- **Asking the audit whether a killed engine's pages were back.** The first check wanted every page
  `free`, and found 204 out after 9 s. In 48 more kills, 3 left one or two batches `moving`, and each time
  a fresh client got every page within 0.1 s. A take that was claimed but never committed stays marked
  until somebody needs it, and then anyone may have it. So the check had the wrong witness. Now a fresh
  client must grab every id within the same 9 s, and the audit must find all free after that.
- **A server that is being formatted** failed a new stream at once with `Unusable`. Writes now wait that
  out like Busy.
- **Four lost leases fail four flushes.** The example flushed twice, and on two cores then reported pages
  as kept that it had dropped. It now flushes until no loss is left to tell.

## The build

Optimising everything took 48 processor-minutes, most of it in the planner and the SQL parser. Optimising
only the crates on the path of the rows takes 18. The sort is as fast that way. The aggregation takes twice
as long without a limit, which hides some of the cost of spilling, so the documented times use the full build.
