# An attack on the adapters for Spark, Dask and DataFusion

**Status:** five defects are fixed. A reader who had written none of the adapters looked for wrong rows, failed jobs and leaked pages, on real processes.

## What broke

| Defect | How it showed | Cause |
|---|---|---|
| Dask lost rows without an error. | A join of the indexes `(a, b)` and `(b, a)` gave 39 of 83 rows, with and without a pool. | We hashed levels by position, and pandas pairs them by name. Two `groupby` results are enough to meet this. |
| One Spark executor without the pool failed a job. | Of three joins of four tables, two had ten failed tasks or more, and the third was aborted. | A failure gave up only the servers of one shuffle, and repeated map tasks used the pool until their third attempt. Adaptive execution makes each stage a job, so that count began again. |
| Spark's driver freed outputs that were in use. | A shuffle was dropped and run again. The next drop of any shuffle failed its readers, and all 24 map tasks of a third shuffle ran again. | The sweep knew a parcel only by its shuffle. Spark reuses that number after `cleanShuffleDependencies`, and with its settings for `fileCleanup`. |
| The shipped write timeout did not hold the promise about killed executors. | With one of four nodes paused for 2 s at a time, 3 and 12 of 24 outputs stayed in files. A restart of all nodes left 12. | The checks set 15 s, and users got 1 s. One timeout made every task skip the pool. So did a moment in which no server answered. |
| Spark kept pages of a dropped shuffle. | A node froze for longer than the write timeout, under eight tasks. The pool still had sealed pages two minutes after the drop. | A seal that reaches its deadline leaves parts without a root. No list shows those, and a warden frees them only once their sealer has gone. |

Each has a check that failed before its fix. Neither the simulator nor loom runs an engine, so there are no planted bugs.

## The fixes, and what lost

The rejected options were compared on paper only.

- **An executor that is cut off** tells the driver which servers do not answer. If one of those answers the driver, Spark gives them all up at once, and every map task keeps its file
  until that executor recovers or ends. Each map task asks the driver for that verdict while it computes. One bad node so costs an application the pool, but no job.
  Failing the task in the ordinary way lost, because Spark offers a task to the same executor again. Replacing the executor lost, because the next one may be on the same node.
- **A parcel's key has its task's id too,** and a drop covers only the tasks that had begun. The driver forgets a drop once those tasks have ended and a sweep has succeeded.
  Sparing the parcels that Spark has registered lost, because a task's result arrives some time after its seal.
- **The write timeout is 15 s,** and the checks now use the default. The 1 s was a guard against a slow refusal that [149](149-a-dry-ring-is-a-full-server.md) has since cured.
  An output whose server stays silent begins again on another. The price is that a pool which vanishes holds the running tasks for 15 s, once.
  With the new default, none of 96 outputs stayed in a file under the same pauses and restarts.
- **A seal goes on after its task has stopped waiting,** and frees its parcel if it ends late. That suits a parcel on one server. In the library it would keep a parcel's pages on the
  servers that answer, for as long as one is silent. So other callers still have the hole that `Group::seal` documents. A Dask exchange gets such parts back when it closes.

The checks of Dask and DataFusion had waits without a bound. Each now ends after ten minutes without progress.

## Suspicions that were wrong

| Tried | Outcome |
|---|---|
| Skewed, local, coalesced and batched reads, empty outputs, unions, limits and a cartesian product; with lz4, zstd, and encryption without compression; in a pool that took only a sixth | The rows of Spark's own shuffle. A skewed and a local read are now in `scripts/spark`. |
| 156 speculative attempts on two workers, and four cancelled jobs | Right rows, and every page came back at the drop. |
| One block of 2.1 GiB | Right rows, through the pool. |
| A lost server under a stage with random output | In this run Spark rolled the stage back, and each row came once. That does not hold in general. An independent reviewer later saw Spark miscount after a loss under a random repartition, as it does with its own shuffle. |
| The driver and the executors were stopped for 9 s, which is two leases | No task failed, and no output stayed in a file. |
| One node, and then all four, froze in the map stage | The jobs finished in 24 s and 36 s, and the pool was used again 4 s after it woke. |
| Decommissioning with outputs in files, Spark's `fileCleanup`, and a driver without the pool file | Right rows, and no page left. |
| A second application came and went; an operator's limit | No effect on the first; 16 outputs in files. |
| Dask with NUL in strings, decimals of two scales, distant dates, categories, few rows, and each `shuffle_method` | The rows of pandas. |
| Dask's pool stopped in the map stage | Dask's own shuffle gave the right sum. |
| Random ranges of 49 parcels in calls of up to 3,000, with some freed and a server lost | The sealed bytes, or an error for exactly the parcels that were gone. |
| `full_wait` of 0, 0.5 and 2 s, with and without `one_server` | Refused after 0.0, 0.5 and 2.0 s. |
| DataFusion could write bytes twice when a file overflows in mid-write | A stream appends all or nothing, so it cannot. `scripts/datafusion` also passes with four partitions. |

One difference is left. pandas matched 2^53 as `uint64` with 2^53 + 1 as `int64` in one small join, and our join, in partitions, gave one row fewer.
