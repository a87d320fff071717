# Spark gave up sound outputs, and missed some results that had their rows

**Found by** an independent test of [the fix for lost caches](bug-spark-outputs-outlived-their-cache.md). That fix gave outputs up as soon as an executor had ended with cached blocks. The jar before it was right in the first six of these cases.

| What showed | Cause | Fix |
|---|---|---|
| A table was joined with its own broadcast, and none of 4,000 rows found its partner. | The driver listened only from the first shuffle, and an adaptive plan makes its broadcast earlier. | It listens from the context's start. Spark hides a context until it is complete, so the plug-in reads a private field. The search for earlier blocks is deleted. |
| So it was with the table's own `GROUP BY`. Shares of a subquery's sum added up to 1.006. | `CacheResults` knew only the caches of a job's last stage. | It takes those of all the job's stages, also skipped ones. |
| Four deaths in one stage aborted a deterministic job. | Each cost the stage one of its four attempts. | The outputs wait, as below. |
| A query failed because an earlier one had broadcast the same table. | Its outputs were repeated for no need, and judged against that broadcast. | The same. |
| One death failed every later query on a second cached table, which had a column with the time of loading. | The repeats had other times, and the second cache had the earlier ones. | The same. |
| The driver had 83 records for one live shuffle. | `madeFromCache` kept the record of every later shuffle. | One empty record stands for all that are gone. |
| After an early clean-up, one `collect` lacked about 2,000 of 8,000 ids. | A cache with no block left passed, although the stage's finished tasks had read it. | The reader is refused if its stage has made a result already. |

## When the outputs are given up

They always go once a stage may compute the lost block again. Until then they stay in two cases:

- A cache that was made from them still has blocks. A repeat with other rows would only be refused.
- Stages are running, and none of them has a cache, makes a broadcast, or has a single task, as a subquery's last stage does. The outputs then go when the next stage begins.

| Option | |
|---|---|
| Always keep them until the block is computed again | It is shorter, and its code is [kept](spark-lost-caches/LostCaches.scala). But a later job can fill a cache or a broadcast from the old outputs, and then meet the new block. Spark alone is right there. |
| Give them up at once, and reset the stage's count of attempts | On paper. A task that always kills its executor would be tried for ever. |
| **Keep them in those two cases** | Chosen. |

## What it costs

A death that nothing waits for walks the lineage twice on the driver, and looks for the caches of each shuffle that it affects. Outputs that have waited cost the next stage that reads them one attempt. We timed none of this.

## What is left

All of this is by reading.

- A broadcast of a cached table counts until the table is unpersisted, since the driver cannot tell when it is garbage. That now includes a broadcast of an aggregate. So the fourth case still fails if the outputs are needed after they were given up.
- Any new stage ends the second kind of wait, also one of another job. Four deaths in one stage can then still abort it.
- The fifth case still fails if the second cache has lost all its blocks, or if it needs the outputs after the first table was used again.
- Outputs that stay can go into a result or a cache that later meets the block's new rows. One example is a subquery whose last stage has several tasks and outlives the executor. Another is a second cache that is filled from a shuffle beside a surviving one.

## Tests

Each row of the first table has a case in `testing/known-issues/cases/spark`, which showed the bug on the jar before this fix.
The first two now pass because nothing is repeated. So `scripts/spark check lost_caches` also has both kinds of broadcast with a repeat, and demands a refusal.
On the earlier jar each of those gave 0 of 8,000 rows. Their first version passed there, because tables with the same plan shared one cache.
