package org.apache.spark.shuffle.keelring

import scala.collection.mutable

import org.apache.spark.{MapOutputTrackerMaster, SparkContext, UnknownReason}
import org.apache.spark.scheduler._
import org.apache.spark.storage.BlockManagerId

/**
 * Spark is told that no map output dies with an executor, but an output that the pool did not take
 * does. This listener keeps such an output's executor from being released, and notices its death.
 */
private class LocalFiles(sc: SparkContext, tracker: MapOutputTrackerMaster, tasks: KeelringTasks)
    extends SparkListener {
  // Under any setting, dynamic allocation keeps an executor that runs a task. So its monitor, and nobody else, is
  // told of an invented task for each shuffle. The monitor runs on this queue's thread.
  sc.listenerBus.addToManagementQueue(this)

  private class ForMonitor(val event: SparkListener => Unit) extends SparkListenerEvent {
    override protected[spark] def logEvent = false
  }

  /** The executors that have each shuffle's invented task. Only the queue's thread uses this. */
  private val holders = mutable.Map.empty[Int, mutable.Set[String]]

  private def taskOn(executor: String) = new TaskInfo(-1, 0, 0, 0, 0, executor, "", TaskLocality.ANY, false)

  def written(shuffle: Int, at: BlockManagerId): Unit = sc.listenerBus.post(new ForMonitor({ monitor =>
    if (holders.getOrElseUpdate(shuffle, mutable.Set.empty).add(at.executorId)) {
      monitor.onTaskStart(SparkListenerTaskStart(-1, 0, taskOn(at.executorId)))
    }
  }))

  def dropped(shuffle: Int): Unit = sc.listenerBus.post(new ForMonitor({ monitor =>
    for (executors <- holders.remove(shuffle); executor <- executors) {
      monitor.onTaskEnd(SparkListenerTaskEnd(-1, 0, "", UnknownReason, taskOn(executor), null, null))
    }
  }))

  override def onOtherEvent(event: SparkListenerEvent): Unit = event match {
    case ours: ForMonitor => sc.executorAllocationManager.foreach(it => ours.event(it.executorMonitor))
    case _ =>
  }

  /** Spark would otherwise spend one of a stage's four attempts to find each dead executor. */
  override def onExecutorRemoved(event: SparkListenerExecutorRemoved): Unit =
    tasks.betweenEvents(Barriers.removeOutputsOn(tracker, Seq(event.executorId)))
}
