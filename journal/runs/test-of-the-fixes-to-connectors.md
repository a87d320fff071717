# A test of the fixes to the connectors

An independent tester tried to break the fixes to the Dask and Spark connectors that came between b976c560 and cf5878e5. The tests ran the unchanged code of cf5878e5 on four busy cores.
Each find was shown with a real pool and with workers as separate processes. The random joins, which gave the lead for the third find, ran in one process.

## What was found

1. **A join computes a source that both sides share twice.** The driver optimises each side alone, so the sides see two runs of a source that draws random numbers. No fault is needed. A join on a random id gave 0 rows for 8,000, and the two halves of a random split had about 2,000 rows in common. Dask's own join and the fallback were right, and so was a seeded source. b976c560 has the bug too.
2. **The fallback still mixes two runs if the shuffle's own key is random.** With the pool absent and one of three workers killed, about a quarter of the rows were lost and as many came twice, in four of four runs. The guard looks only for work that the input's partitions share. Dask's own shuffle was just as wrong, and the pool was right.
3. **The alignment of keys rounds 64-bit ids if one key is missing.** `aligning._plain` makes floats of categories of integers that have a missing value. Some such outer joins were right on b976c560. A `uint64[pyarrow]` key beside a signed one now always raises an `OverflowError`.
4. **`test_dask_reruns.py` can hang for ever.** Fifteen seconds after a worker's death, Dask's local cluster closes that worker's nanny if the worker is absent, which it may be from a later test's kill. The second of two runs hung. With `distributed.deploy.lost-worker-timeout` at an hour, 13 of 13 runs passed.

## What held

- The scripts of the two earlier finds now pass.
- A worker was killed behind each of Dask's three kinds of shuffle, and behind a repartition. The rows through the pool were right, and the fallback raised its error.
- About a thousand random joins were compared with rows that were worked out by hand, on both commits. Wrong answers fell from 48 to 10, and all ten were rounded ids in joins of categories.
- Spark's checks `order`, `executors` and `servers` passed. `order` passed four times of four, and failed with the plug-in of b976c560.
- `test_unknown_categories_of_an_index_keep_their_labels` is as strict as its first form, whose input Dask itself cannot compute. It still fails on the adapter of b976c560.

## A persisted data frame that was mixed at random

If such a frame loses partitions, the wrong rows are Dask's own. In four of four runs the adapter gave the same counts of lost and repeated rows as the persisted frame itself, and a reader that did not use Keelring was wrong too.

## What was not tried

No test forced Spark's race to a wrong answer. Paused or retired Dask workers, two calls at once on one input, and a fallback from a full pool were not tried.
