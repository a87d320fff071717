# A review of the fixes to engines and bindings, and of five changes to the simulator

An independent reviewer tried to break these fixes.

| Fix | What was tried | Verdict |
|---|---|---|
| A Dask join's [index](../bug-dask-index-of-a-join.md) and [categories](../bug-dask-unknown-categories.md) | About 4,000 random joins against pandas, with twelve shapes of keys, many dtypes and empty sides. About 850 ran through Dask's fallback, and the others called the adapter's split and join directly. | No row was lost or doubled. [Three regressions](../bug-dask-key-level-and-its-namesake-column.md) are fixed, and one error is left. If a whole side is empty, pandas itself may add or drop a key column, and the adapter does not. |
| [A group for each Dask call](../bug-dask-fallback-keeps-its-rows.md) | Tiny calls on one exchange until the pool refused. | It holds. A pool of 64 MiB has groups for 136 calls, and closing frees them all. |
| A new group needs a majority | Dask with one of two servers. Spark with two of four, then three, one and four. | Both fall back, and no job fails. Spark uses the pool again once it can. Dask has a new test. |
| [C++ pages](../bug-cpp-page-destroyed-in-a-transfer.md) | Many pages destroyed during one read. | That took quadratic time, and is fixed. |
| Spark's [wide join](../bug-spark-wide-join-after-pool-loss.md) and [paused driver](../bug-spark-driver-does-not-rejoin.md), the [logger's panic](../bug-logger-panic-ends-a-driver.md), the [forked child](../bug-handle-in-a-forked-child-hangs.md), Python's [memory](../bug-python-aborts-without-memory.md) and [seal](../bug-python-seal-says-to-try-again.md) | Reading only. | No fault was found. |

## Changed tests in `test_dask.py`

- **Tasks after a lost lease.** It only waits for a lease before it takes that lease away. It is as strict.
- **Times in another unit.** pandas does give seconds only if both sides have the same order. The comparison is still exact.
- **A map task that outlasts its exchange.** The task now meets a group that existed and was closed. That is stricter.

## Changes to the simulator

| Change | Was the old check wrong? | Is the new one as strict? |
|---|---|---|
| A flush during a close | Yes. It tracked pages that the close had already let go of. | Yes. It skips only a closing client, as the rule for a reserve does. The audits still find every page. |
| A grab beside a flush | The question has lapsed. | A later change removed both this correction and the excuse that it adjusted. |
| A poisoning that was missed | Yes. The supervisor could format the server between two looks. | **No.** It is [tightened](../bug-poisoning-was-not-checked.md). |
| A repair before the groups end | Yes. A corrupt seat's claim needs that repair. | Yes. A corrupt seat without an excuse fails the audit at once, and every group must still end afterwards. |
| A seat that is given up unfenced | It was too lenient. | It is stricter. Its excuses apply to the new rule only. |
