# 740. A pool is full only if every server is

**Status:** adopted, in [`store/mod.rs`](../crates/protocol/src/client/store/mod.rs) and [`writer.rs`](../crates/keelring/src/data/parcels/writer.rs).

## The problem

Three calls said that a pool with free pages was full. Each had asked only some of the servers, and spoke for all.

1. A put waited about 3 s for a silent server, and then left it out. With half of the pool free on a node that was down for 4 s, it gave `PoolFullError`.
2. A `one_server` writer that left a draining server chose the next by its first 512 KiB, and failed there. Reading showed the same mistake in a writer's first append of two pieces, and in its move from a full table.
3. A pair turned from the servers that had no place for its group, found no second rack among the rest, and said that too few pages were free.

## The options for a silent server

| Option | Verdict |
|---|---|
| Wait longer | [Tried before](bug-restart-made-a-pool-full.md). Any wait is too short for some outage. |
| Wait until the deadline | On paper. Spark and Dask ask for no wait, and would stand still for 15 s for each output. |
| Say `Unreachable` if the silent server had room when it last answered | A draft did so. By reading, it misses a server that a new client has never seen, one that a client of a large pool has stopped borrowing from, and all pairs. |
| **Say `Unreachable` if any server that should lend is silent** | Chosen. The wait is as before, and only the answer changes. A plain grab in a small pool answers in the same way. |

`full_unless` is now the only way for a store to call the pool full. A call that is bound to one server says `TooFew`, since `Empty` speaks for all.
In a large pool, a silent server counts if the client has tried it. A client that lacks pages tries those that were last known to have room.

## Who acted on the old answer

| Caller | With `Unreachable` |
|---|---|
| A stream's append, and so DataFusion | It overflows after any failure of the pool, as before. |
| The thread that moves streams | It overflowed only at a full pool, so a drain would have waited for a dead server for ever. It now also overflows once those servers have been silent for 10 s. |
| Spark | An output that has sent nothing goes to a file after any refusal. One that has is bound to its server, whose answer is still "full". |
| Dask | A worker keeps its blocks after any refusal. Finished shuffles made way only at a full pool, and now also do if `Unreachable` comes before the timeout. |

## The writer

Trying the next server after a failed copy would wait out `full_wait` at each one, and would be a second place that decides about the pool.
So a writer that chooses a server grabs all its pages first, as a put does. A writer that leaves a full table now holds its old and new pages together, as one that leaves a drain did already.

## The pair

A call that has turned from a server remembers why. If it then finds too few pages, it gives that first reason.

## Tests

`refusals.rs` has a test for each. A seal of held pages that meets a full table stays an error: it names its server, it is true, and that call promises to move no byte.
