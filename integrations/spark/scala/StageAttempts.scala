package org.apache.spark.shuffle.keelring

import scala.collection.mutable

import org.apache.spark.Success
import org.apache.spark.scheduler.{KeelringTasks, SparkListener, SparkListenerJobEnd, SparkListenerTaskEnd}

/**
 * Spark aborts a stage after four failed attempts, and [[LostCaches]] costs it one at each death. So the count begins
 * anew for a stage that has got further, which means that it has finished a partition for the first time.
 * Its outputs are no measure of that, since some go with the executor.
 * See journal/bug-spark-deaths-used-up-a-stages-attempts.md.
 */
private class StageAttempts(tasks: KeelringTasks) extends SparkListener {
  /** The partitions that each stage has ever finished. */
  private val finished = mutable.Map.empty[Int, mutable.BitSet]

  /** The stages that have got further since the last renewal. */
  private var further = Set.empty[Int]

  def renew(): Unit = synchronized {
    val stages = further
    further = Set.empty
    tasks.betweenEvents(stages.foreach(tasks.clearFailures))
  }

  override def onTaskEnd(end: SparkListenerTaskEnd): Unit = if (end.reason == Success) synchronized {
    if (finished.getOrElseUpdate(end.stageId, mutable.BitSet.empty).add(end.taskInfo.partitionId)) further += end.stageId
  }

  override def onJobEnd(end: SparkListenerJobEnd): Unit = tasks.betweenEvents(synchronized {
    finished --= finished.keys.filterNot(tasks.hasStage).toList
    further = further.filter(finished.contains)
  })
}
