# A test of the client libraries and the connectors

An independent tester tried to get lost data or a wrong answer from commit b976c560. The memory nodes, the warden and the clients were separate processes, over TCP.
In the runs with faults, clients reached each server through a relay, which could be stopped or made to reset its connections.

## What was found

**A Dask join of two indexes can change the labels of an index of categories.** It needs no fault. If Dask does not know the categories, and only one side's are ordered, integers and times become strings.
Categories of `int64` that are joined with `uint64` become floats, which rounds large ids. `joining.py` casts the real categories to a dtype that it has chosen from the schemas.
pandas, Dask's own join and the `joining.py` of commit 216e394 all give the right labels.

**A killed Dask worker can lose and repeat rows, if the input was mixed at random.** About a quarter of the rows were lost in each of six tries, with no error.
The driver keeps the finished map tasks, while Dask computes the input again for the others, and places its rows differently. With seeded random numbers, or without the kill, every row came once.
Dask's own shuffle was wrong in two of those six tries.

Three smaller things gave errors, and no wrong data.

- Dask's adapter refuses to join unknown categories of integers or times with plain keys of that kind, because it takes the categories for text.
- Ordered categories lose their order in a join if one side's are `str` and the other's are `object`. A later comparison then raises, which it did not at commit 216e394.
- If joins of a name race with a close, about one new group in a hundred says `PartlyLost` to every list, on a healthy pool.

## What held

The faults were restarts of one, two or all nodes, pauses of nodes and clients, cut and reset links, and servers that lost their memory.

| Part | What was compared | Faults and their duration |
|---|---|---|
| Python | Every read of pages, streams and parcels was compared with what had been written. | The faults ran for 290 s. Servers were replaced and keys were changed for another 200 s. Threads also raced with closes and forks. |
| C++ | Submitted writes had short deadlines, and pages were destroyed in flight. About 79,000 later reads were right. | The faults ran for 280 s. |
| Dask | 151 joins had the digest of pandas, and six raised after a server had lost its memory. | The faults ran for 420 s, and workers were killed too. The driver was also cut off for 24 s. |
| DataFusion | 89 queries had the digest of a run that did not spill. Fourteen failed, in the run in which pages were taken away. | The faults ran for 300 s, in small pools. |
| Spark | 209 queries had the digest of a run without faults. Spark itself aborted one job whose stage it could not repeat. | The faults ran for 530 s, and executors were killed too. Servers were also replaced, and an executor was evicted. |

Every page came back after each run with these faults. Some hundreds of Dask joins with unusual keys, column names and later steps were also compared with pandas.

## What was not tried

RDMA was not tried. The Rust library was used only through the bindings and the connectors, and the C library only through its C++ header.
Spark's answers were not compared with those of its own shuffle.

By reading, Spark's plug-in removes lost outputs on another thread than the scheduler's. If that falls between the end of a stage and the reading of its statistics, adaptive execution might skip a partition that seems empty. No run showed that.
