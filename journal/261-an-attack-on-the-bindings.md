# An attack on the bindings

**Status:** one small defect is fixed. A reviewer who wrote none of the code read commit `e6f8668`: the C library and its C++ header, the Python package with Dask,
`data/parcels`, `data/store.rs`, `data/stream`, and the adapters for DataFusion and Spark. Those two adapters were read, with [their latest fixes](240-an-attack-on-the-engines.md), but neither built nor run.

**The planted bug was found by reading,** before any test or comparison. The reviewer's copy searched an unsorted list of references in `read_parcels`.
From Python, a read then succeeded with another parcel's bytes, or panicked.

## What broke

`keelring.LocalPool().connect().grab()` waited for its whole timeout, and raised `UnreachableError`. Nothing named the pool, so the garbage collector had stopped it.
A client from `connect` now keeps its pool running, and so does everything that the client makes. A test fails without the fix. Neither the simulator nor loom runs Python.

Two other fixes lost on paper. If only the client object kept the pool, a stream that outlives that object would still lose its bytes.
If a pool ran until it was closed, each repeated cell of a notebook would leak a pool.

## Suspicions that were wrong

| Tried | Outcome |
|---|---|
| Four Python processes of three threads used pages, streams, writers, seals, files and batched reads for 60 s. Three nodes were restarted or paused for up to 9 s, and clients were stopped for 6 s. | In 53,000 operations under 11 faults, every read gave the right bytes or an error. No living parcel was called gone to its writer, and no freed parcel was read. Every page came back. |
| The same, while servers also lost their memory | No wrong byte in 58,000 operations under 14 faults. Every page came back. |
| A C client closed under four threads that stored parcels, 100 times, while another client checked its own pages | Each thread got `KEELRING_CLOSED` within 50 ms, and no late write landed. |
| Deadlines and waits of up to 2^64 - 1 microseconds, in C | No overflow. |
| Python exits while daemon threads are in calls; seeks near 2^64; grabs of 0 and 2^63 pages | A clean exit, and an answer or an error. |
| Over 60 pairs of key types in Dask's partitioning: strings that differ after a NUL, decimals of five scales, Arrow's NaN, narrow floats, time zones and units | As many rows as pandas gives, or a refusal. |

## Left alone

Dask hashes integers as floats, so about 256 neighbouring integers near 2^60 share a partition. That costs balance, but no row.
A seek beyond 2^64 fails with the message for a seek before the start.
