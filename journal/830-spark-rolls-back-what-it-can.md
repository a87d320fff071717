# The plug-in rolls later map stages back itself

## The problem

A shuffle by a random key lost its outputs while the next map stage was reading them. Spark 4.3.0 alone rolled that stage back, and gave all 8,000 ids once.
With the pool the job failed, because [any claim on an output](bug-spark-mixed-two-runs-of-a-map-task.md) refused a run with other rows. With adaptive execution, which is the default, [the plan alone](bug-spark-plan-skipped-a-repeats-rows.md) refused it.

## The options

| Option | |
|---|---|
| State the limit | A job that runs without the plug-in would not run with it. |
| Ignore the claims of map tasks where the shuffle has `checksumMismatchFullRetryEnabled` | That trusts Spark's checksum to differ whenever our sum does. It leaves out RDDs and Spark before 4.1. Spark also looks only at active jobs, so a broadcast of a later shuffle would be mixed with the new run. |
| Give the later outputs up at once, and fail their running tasks | On paper. A task that has been admitted may be registered after the rollback, and an empty output shows its readers no id by which to refuse it. A running task may also still fill the cache. |
| **Wait until the readers have ended, and then give the later outputs up** | Chosen. Nothing is in flight at the moment of the decision. To Spark it looks like a lost server, so it works on every version. |

`Reruns.scala` has the steps. The driver now learns from Spark's own record how a reader has ended, and the message by which a failed reader withdrew its claim is gone. An executor that was killed never sent that message, so its claims used to stay.

## Adaptive plans

Spark's planner uses two facts that can make an answer wrong: it reads no empty partition, and it may drop a limit or a join for the number of rows. Each run now tells the driver its count of rows, and which partitions it has filled.
A run that fills another partition is refused at once. The count is checked when the shuffle is next read, since rows move between the map tasks of a rolled-back stage.

## What is left

Spark 4.3 alone finishes these jobs, and the plug-in still fails them.

- A sort has sampled the earlier rows. Its job looks like that of a broadcast, whose result must not be mixed with a new run.
- Under an adaptive plan, a repeated shuffle has another number of rows, as after a partial aggregation. To admit it, the plug-in would have to know which of the planner's rules have used that number.
- Under an adaptive plan, a shuffle changes both before and after the plan is made.

## What it costs

The repeated task waits for the earlier readers. Map tasks that Spark has left running after a failed fetch are killed, and result tasks are not, since those may be committing. Each row costs a counter and a bit, which was not timed.

## Tests

`scripts/spark check rollbacks plans`. The check `plans` used to demand a refusal for random keys under a plan. It now demands the right rows there, and a refusal in the two cases in which the plan would give wrong ones.
