# Spark missed some results that had a lost cache's rows

**Found by** an independent test of [the fix for lost caches](bug-spark-outputs-outlived-their-cache.md). That fix gave outputs up as soon as an executor had ended with cached blocks. The jar before it was right in the first six of these cases.

| What showed | Cause | Fix |
|---|---|---|
| A table was joined with its own broadcast, and none of 4,000 rows found its partner. | The driver listened only from the first shuffle, and an adaptive plan makes its broadcast earlier. | It listens from the context's start. Spark hides a context until it is complete, so the plug-in reads a private field. The search for earlier blocks is deleted. |
| So it was with the table's own `GROUP BY`. Shares of a subquery's sum added up to 1.006. | `CacheResults` knew only the caches of a job's last stage. | It takes those of all the job's stages, also skipped ones. |
| Four deaths in one stage aborted a deterministic job. | Each cost the stage one of its four attempts. | See below. |
| A query failed because an earlier one had broadcast the same table. | Its outputs were repeated for no need, and judged against that broadcast. | See below. |
| One death failed every later query on a second cached table, which had a column with the time of loading. | The repeats had other times, and the second cache had the earlier ones. | Open. |
| The driver had 83 records for one live shuffle. | `madeFromCache` kept the record of every later shuffle. | One empty record stands for all that are gone. |
| After an early clean-up, one `collect` lacked about 2,000 of 8,000 ids. | A cache with no block left passed, although the stage's finished tasks had read it. | The reader is refused if its stage has made a result already. |

## Letting the outputs wait was built, and taken out

Three of these rows come of giving sound outputs up. So a second version kept them in two cases, until a stage might compute the lost block again:

- A cache that was made from them still had blocks.
- Stages were running, and none of them had a cache, made a broadcast, or had a single task. The outputs then went when the next stage began.

That cured all three. An independent test of it then found five faults in a quarter of an hour, each after one executor's death.

| What showed | Cause |
|---|---|
| A query compared a table with its own subquery, and silently gave no row. | The subquery had two tasks, so it went on with the old outputs. |
| A join of two cached tables gave 500 of 4,000 rows. | A third cache, of mere counts, had survived. It kept the outputs, and the second table was filled from them. |
| A query with two shuffles was refused. | The wait ended when more had been made from the outputs. |
| After one `collect` had outlived the death, each later action was refused. | The same. |
| A deterministic job failed in its final barrier stage. | The outputs went after Spark had chosen that stage, and it never retries one. |

We had foreseen the first two by reading, and had wrongly taken them for a fair price. Any rule for waiting must guess what a stage does with its rows, and Spark does not say.

| Option | |
|---|---|
| Wait in those two cases | It turns refusals into wrong rows, and fails likelier jobs than it saves. The code is [kept](spark-lost-caches/WaitingOutputs.scala). |
| Always keep them until the block is computed again | A later job can fill a cache or a broadcast from the old outputs, and then meet the new block. The code is [kept](spark-lost-caches/LostCaches.scala). |
| Give them up at once, and reset the stage's count of attempts | On paper. A task that always kills its executor would be tried for ever. |
| **Give them up at once** | Chosen. Its faults are errors, and never wrong rows. |

## What is left

A narrower step, which keeps no output, has since cured [the four deaths](bug-spark-deaths-used-up-a-stages-attempts.md). Two more gave wrong rows and were undone. So [the finished broadcast](bug-spark-garbage-broadcast-failed-a-query.md) is open, and so is [a union](bug-spark-refused-an-unrelated-union.md) that the last row's fix refuses.

The second cache with the time of loading is open too, and commit 80dc559a finishes that job. Its outputs may stay only if the lost block is proved to come back the same. These proofs were weighed on paper.

| Proof | Why it lost |
|---|---|
| The RDD's `outputDeterministicLevel` | Spark calls an RDD with random rows determinate too. |
| The cached plan is deterministic | A user's function counts as deterministic by default, and a file may be overwritten. Only ranges and literal rows would be left. |
| A digest of each block, compared when it is computed again | Any task may compute a block, and the driver hears of that too late to stop a result. |
| A digest of each map task's cached inputs. A repeat with the same inputs gives its earlier output back. | This is the most promising. But every map task on a cache would hash its blocks with no fault, and could not tell that a block is still the one that it has read. |
| Drop the second cache, and admit the repeats | An earlier query's result has the old times, so the rule for used outputs refuses all the same. |

## Tests

Each row of both tables has a case in `testing/known-issues/cases/spark`, and so has the union. The open ones are expected failures.
`scripts/spark check lost_caches` also has both kinds of broadcast, and demands a refusal.
On the earlier jar each of those gave 0 of 8,000 rows. Their first version passed there, because tables with the same plan shared one cache.
