# Looking for Dask's next mix of two runs by machine

Each fix of a mix was followed by a narrower case, so `dask_tests/test_random_jobs.py` now draws jobs and faults at random. A job splits, shuffles and joins a table, often by an unseeded column. Some shuffles find the pool absent or full, and finished ones may be cleaned up early. The servers lose their memory once or twice, and a seeded job may lose workers instead. A seeded job must finish with every id once. An unseeded one may also fail with `LostError`.

Faults at random *times* had found nothing in an earlier test of about 240 jobs. So this one holds single partitions back, waits until the cluster stalls, and strikes then. A seed fixes the job and the faults, but not the order of the tasks.

| Code | Seeds | Result |
|---|---|---|
| Before [the fix of the unpooled shuffle](bug-dask-trusted-another-runs-digests.md) | 0 to 159 | Seeds 20 and 118 lost and repeated about 500 of 2,000 rows. They did so again in 4 of 8 further runs. |
| After it | 0 to 307 | 306 held. Seeds 231 and 125 did not. |

## Still open

**Seed 231 gave wrong rows once:** 2,046 rows with 1,550 different ids, and no error. It has an unseeded source, shuffles that ran without the pool, a second query that shares a shuffle, and two losses. Three further runs failed with `LostError`, and three without the losses were right. We have not found the cause. One guess is that the second query makes the plug-in forget a finished shuffle's digests while the first job can still restart.

**Seed 125 failed once** because the scheduler could not unpickle a graph, probably the second query's. It held in two further runs. The test's scheduler shares a process with its client, which may be why.

Both have a second query. CI's 16 jobs leave that out, so that they do not fail now and then. `SEEDS=231-231 scripts/dask tests -k random_job` puts it in.
