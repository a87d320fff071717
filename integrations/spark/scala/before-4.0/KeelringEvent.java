package org.apache.spark.scheduler;

import scala.Option;

/**
 * No event of Spark's scheduler carries code, so this fails the tasks of a stage that does not exist, and acts
 * when the scheduler asks for that stage's number. It is in Java, since Scala cannot put a method in a value's place.
 */
final class KeelringEvent extends TaskSet {
  private final Runnable work;

  private KeelringEvent(Runnable work) {
    super(new Task<?>[0], -1, 0, 0, null, 0, Option.empty());
    this.work = work;
  }

  static DAGSchedulerEvent running(Runnable work) {
    return new TaskSetFailed(new KeelringEvent(work), "keelring-no-such-stage", Option.empty());
  }

  @Override
  public int stageId() {
    // The constructor of `TaskSet` asks too.
    if (work != null) work.run();
    return -1;
  }
}
