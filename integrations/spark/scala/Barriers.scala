package org.apache.spark.shuffle.keelring

import org.apache.spark.MapOutputTrackerMaster

/** The tasks of a barrier stage wait for each other, but Spark repeats only those that lack an output. Call these between events. */
private object Barriers {
  /** Runs `removal`, and then gives up all outputs of each barrier stage among `shuffles` that has lost any. */
  def keptWhole(tracker: MapOutputTrackerMaster, shuffles: Iterable[Int])(removal: => Unit): Unit = {
    val before = for {
      shuffle <- shuffles.toList if Dependencies.of(shuffle).exists(_.rdd.isBarrier())
      status <- tracker.shuffleStatuses.get(shuffle)
    } yield status -> status.numAvailableMapOutputs
    removal
    for ((status, count) <- before if status.numAvailableMapOutputs < count) {
      status.removeOutputsByFilter(_ => true)
      tracker.incrementEpoch()
    }
  }

  def removeOutputsOn(tracker: MapOutputTrackerMaster, executors: Seq[String]): Unit =
    keptWhole(tracker, tracker.shuffleStatuses.keys)(executors.foreach(tracker.removeOutputsOnExecutor))
}
