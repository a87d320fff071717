# Looking for Dask's next mix of two runs by machine

Each fix of a mix was followed by a narrower case, so `dask_tests/test_random_jobs.py` now draws jobs and faults at random. A job splits, shuffles and joins a table, often by an unseeded column. Some shuffles find the pool absent or full, and finished ones may be cleaned up early. The servers lose their memory once or twice, and a seeded job may lose workers instead. A seeded job must finish with every id once. An unseeded one may also fail with `LostError`.

Faults at random *times* had found nothing in an earlier test of about 240 jobs. So this one holds single partitions back, waits until the cluster stalls, and strikes then. A seed fixes the job and the faults, but not the order of the tasks.

| Code | Seeds | Result |
|---|---|---|
| Before [the fix of the unpooled shuffle](bug-dask-trusted-another-runs-digests.md) | 0 to 159 | Seeds 20 and 118 lost and repeated about 500 of 2,000 rows. They did so again in 4 of 8 further runs. |
| After it | 0 to 307 | 306 held. Seeds 231 and 125 did not. |
| After [the fix of seed 231](bug-dask-p2p-kept-an-inputs-first-rows.md) | 141 of 0 to 199, and 231 | All held, and seed 231 did so 24 times. It had failed in 2 of 12 runs just before. |

## Still open

**Seed 125 failed once** because the scheduler could not unpickle a graph, probably the second query's. It held in two further runs. The test's scheduler shares a process with its client, which may be why. CI's 16 jobs leave the second query out, so that they do not fail now and then. `SEEDS=125-125 scripts/dask tests -k random_job` puts it in.

**The second query may share nothing.** In seed 231 it had no key in common with the job, since Dask fused the two graphs differently. So these jobs say little about shared shuffles, and `test_reruns.py` stages those by hand.
