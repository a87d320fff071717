# Spark's plug-in removed outputs while the scheduler might be adding them up

**How it showed.** An independent tester of the connectors saw it by reading. No run has given a wrong answer.

**The cause.** Spark's scheduler sees that a map stage is complete, and then adds up the sizes of its outputs. In Spark 4.3.0, `getStatistics` leaves out an output that is missing by then, and raises nothing.
Adaptive execution may then skip a partition that seems empty. Spark removes lost outputs on the scheduler's own thread, but the plug-in did so on two other threads, after a failed read and after an executor's end.

**The fix.** Both removals now run on the scheduler's thread, through `KeelringTasks.betweenEvents`.

**The test.** `scripts/spark check order` suspends that thread, reports an executor's end, and replaces every server under the readers. No output may go until the thread runs again. Without the fix, all 24 went.

**The cost.** A reader that has failed waits for the events that the scheduler has queued.
