# Three more ways in which Dask's inputs were mixed

**Who found them.** An independent tester of the Dask fixes, on commit 823c5242. [The record](runs/test-of-the-four-dask-repairs.md) of that test has the details.

| How it showed | The cause | The fix | The cost |
|---|---|---|---|
| Two frames that were persisted together lost a quarter of their ids, after a worker left in mid-shuffle. | Dask restarts a peer-to-peer shuffle, and logs no lost result. | A shuffle that ran again after any departure counts as a loss. | Such an input is computed once more, and refused if it differs. |
| Changes in place added up among the tasks of one side of a join. | Those tasks shared one copy of their source. | Each task gets its own copy of a data frame or a series. | More copies. Containers stay shared within a side, as in Dask itself. |
| A lost frame that was persisted anew was accepted beside its older sibling. | The scheduler's plugin forgot the loss with the frame. | It keeps the lost keys. | Those keys stay in the scheduler's memory. |

**The tests.** Each has a test in `test_dask_reruns.py` that fails without its fix.
