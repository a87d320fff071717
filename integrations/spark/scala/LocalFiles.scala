package org.apache.spark.shuffle.keelring

import org.apache.spark.{MapOutputTrackerMaster, SparkContext}
import org.apache.spark.scheduler._
import org.apache.spark.storage.{BlockManagerId, BlockUpdatedInfo, RDDBlockId, StorageLevel}

/**
 * Spark is told that no map output dies with an executor, but an output that the pool did not take
 * does. This listener keeps such an output's executor from being released, and notices its death.
 */
private class LocalFiles(sc: SparkContext, tracker: MapOutputTrackerMaster, tasks: KeelringTasks)
    extends SparkListener {
  // Dynamic allocation keeps an executor that has a cached block. So its monitor, and nobody else, is
  // told of an invented cached block for each shuffle. The monitor runs on this queue's thread.
  sc.listenerBus.addToManagementQueue(this)

  private class ForMonitor(val event: SparkListener => Unit) extends SparkListenerEvent {
    override protected[spark] def logEvent = false
  }

  def written(shuffle: Int, executor: BlockManagerId): Unit = {
    val block = BlockUpdatedInfo(executor, RDDBlockId(~shuffle, 0), StorageLevel.MEMORY_ONLY, 0, 0)
    sc.listenerBus.post(new ForMonitor(_.onBlockUpdated(SparkListenerBlockUpdated(block))))
  }

  def dropped(shuffle: Int): Unit =
    sc.listenerBus.post(new ForMonitor(_.onUnpersistRDD(SparkListenerUnpersistRDD(~shuffle))))

  override def onOtherEvent(event: SparkListenerEvent): Unit = event match {
    case ours: ForMonitor => sc.executorAllocationManager.foreach(it => ours.event(it.executorMonitor))
    case _ =>
  }

  /** Spark would otherwise spend one of a stage's four attempts to find each dead executor. */
  override def onExecutorRemoved(event: SparkListenerExecutorRemoved): Unit =
    tasks.betweenEvents(Barriers.removeOutputsOn(tracker, Seq(event.executorId)))
}
