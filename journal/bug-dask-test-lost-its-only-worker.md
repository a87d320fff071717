# A test of the Dask adapter could wait for ever for its only worker

**How it showed.** An independent tester of the Dask fixes saw `test_dask_reruns.py` hang with no worker left.

**The cause.** Fifteen seconds after a worker's death, Dask's `LocalCluster` gives that worker up for good if it is absent. The module kills its only worker several times, so the timer of one death could fire during the restart from a later one.

**The fix.** The module sets that time to an hour. The only other test that kills a worker is `scripts/dask`, which kills one of several, once, and has a time limit.
Every Python test now has a limit of ten minutes, after which pytest prints the stacks and exits.

**The test.** With `DASK_DISTRIBUTED__DEPLOY__LOST_WORKER_TIMEOUT=0.3s` in the environment, the module's first test hangs without the fix, and passes with it.

**The cost.** None.
