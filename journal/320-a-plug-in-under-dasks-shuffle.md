# A plug-in under Dask's own shuffle replaces our join

**Status:** adopted, in `integrations/python/python/keelring/dask/`. It replaces [entry 88](88-the-dask-driver-keeps-the-references.md).

## The problem

`Exchange` had its own hashing, join and planning, in 1,649 lines. They caused 25 bugs, and three wrong answers were still open.
Nearly none of those was about the pool. It also served only two calls, and computed their inputs at once.

## The options

| Option | Result |
|---|---|
| Patch `Exchange` further | Several of its fixes had caused the next bug. |
| Keep `Exchange` as a wrapper that refuses keys of unlike dtypes | Built, in 75 lines. Plain Dask fails 196 of our 410 cases of joins. The wrapper refused 132 of those, but also 129 that worked, and 61 still failed. A silent alias would lose rows for some programs, so there is none. |
| A spill store, through `Worker(data=...)` | Built. Dask assumes that a value is never lost: after a server was wiped, one task failed and a peer still waited after 15 s. |
| **Subclasses of the two plug-ins behind Dask's peer-to-peer (P2P) shuffle** | Chosen. Seven operations use the pool, lazily. |

Entry 88 rejected this option for its private names. That guess was too gloomy. Of about 32 functions that we rely on, none changed its parameters
in ten releases from 2025.1.0 to 2027.1.0. The real price is that Dask's own wrong answers return, which [the guide](../docs/dask.md#wrong-answers-that-are-dasks-own) lists.

## Times

These are the first draft's seconds for a join of 1.3 GB in 60 files, with the files that were read again in brackets. Three workers and the pool shared three cores of a very busy machine.

| | No fault | A kill at 80% of the inputs | A kill at 60% of the outputs |
|---|---|---|---|
| Plug-in | 9.0, 8.7, 7.4 | 9.7, 8.8, 7.8 (1 or 2) | 10.3, 8.4, 12.3 (0) |
| P2P | 10.9, 11.4, 10.7 | 21.2, 14.8, 19.6 (44 to 47) | 18.5, 18.1, 21.8 (60) |
| `Exchange` | 9.7, 8.5, 8.3 | 8.0, 7.2, 9.1 (1 or 2) | 7.3, 9.9, 9.4 (0) |

## Two runs of one source

The draft restarted a shuffle if a task behind its *stored* blocks had to run again. Behind a random "tasks" shuffle, it was wrong in 8 of 8 runs, as P2P is.
Dropping all that survived of such a shuffle's inputs made that 0 of 8. But joins of a random source with itself stayed wrong in 2 of 50 runs with a kill, against 6 of 11 for P2P.

Earlier kills raised that to 7 of 60, and the scheduler's log of transitions told the same story each time:

1. A partition of the source feeds the left side's transfer, and a step of the right side. Both finish, so Dask drops the partition.
2. The left transfer's worker dies within some 30 ms, before its receipt has been copied.
3. The source runs again for the left side. The right side's step, of the first run, is on another worker. It is not stored yet, so no rule looked at it.

The mistake was to reason about stored blocks. One rule, `lineage.outdated`, now replaces both earlier ones: behind an unfinished shuffle, a result is dropped if it came from a task that
is due to run again. That is repeated until nothing changes. It also costs less, since such a join repeats one partition where the draft repeated two whole shuffles.

We also suspected tasks that are cancelled and then resumed on a worker. Dask guards those with a number for each run. It has no guard for a *copy* that is on its way when its result is dropped.
So a receipt carries that number, and the barrier checks it. Late copies of other results remain Dask's own.

## Smaller decisions

- **A finished shuffle lingers.** In the draft, any future downstream kept its parcels for ever. They now go after five minutes, beyond 32 shuffles, or when a put finds the pool full.
- **A large manifest is a parcel.** It has 8 bytes for each block, and every worker fetched all of it. An output now reads just its two rows.
- **Scattered inputs are kept** until the shuffle has finished. A lost server would otherwise fail a job that P2P would have finished.
- **Only one shuffle waits for an absent pool.** The draft waited for 30 s again after each rest of 30 s.
