# A test of the Dask fixes for persisted inputs, shared sources and categories

An independent tester tried to break the Dask adapter of commit a62d5415, with commit ea04bdd8 as the control. Both ran on the native module and the memory nodes of ea04bdd8.

## What was tried

- About forty kinds of input went through a shuffle and a join, by the pool and by the fallback, with worker processes. They included futures, bags, arrays, files, nested exchanges and objects in cells.
- About 1,100 random joins of categories were compared with the exact answer.
- Workers were killed before and during calls on persisted inputs.

## What it found

1. After one worker's death, a call refused repeatable persisted inputs, such as a repartitioned file, a `set_index` or a `groupby`. The control gave the right rows.
2. A fallback raised `FutureCancelledError` if its input came from futures, and the caller had dropped that input. The control kept the futures.
3. An inner, left or right join of two indexes gave wrong rows if one had categories of integers above 2^53 and a missing label. The control did so too, and pandas often does.
4. A change in place still reached the other side of a join if the shared task returned its data frame inside a tuple or a dictionary.

The three tests that had been expected to fail all fail on the control. Those for a change in place and for unlike categories are at least as strict as before. The one for a persisted input now asks for a refusal, and only simulates the death. A real kill gave the same refusal.

## Mixes that went unnoticed

The adapter learned of a lost partition from the last 1,000 events of Dask's scheduler, and each collected result can be one event. After that, two kinds of mix passed without an error. Two persisted halves of one random data frame had 371 of 4,000 ids in common. A persisted data frame whose random source had run a third time had only 3,233 of its 4,000 ids. Both were refused while the log still had the loss.

`test_a_mix_is_refused_after_the_loss_has_left_the_log` shows both. [A forgotten departure now counts as a loss](../bug-dask-mix-outlived-the-log.md).
