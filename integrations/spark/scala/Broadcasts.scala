package org.apache.spark.shuffle.keelring

import java.util.concurrent.atomic.AtomicLong

import scala.concurrent.duration.{Deadline, DurationInt}

import org.apache.spark.SparkEnv
import org.apache.spark.storage.BroadcastBlockId

/** Tells by their ids which of the driver's broadcasts are garbage, and so can reach no task again. */
private class Broadcasts {
  import Broadcasts._

  private val env = SparkEnv.get
  private var collectedAt = Option.empty[Deadline]

  /** Every broadcast so far has a lower id. */
  def nextId: Long = {
    val field = env.broadcastManager.getClass.getDeclaredField("nextBroadcastId")
    field.setAccessible(true)
    field.get(env.broadcastManager).asInstanceOf[AtomicLong].get
  }

  /** The driver keeps a broadcast's pieces until it is garbage, or has been destroyed. */
  def isAlive(id: Long): Boolean = env.blockManager.getStatus(BroadcastBlockId(id, "piece0")).nonEmpty

  /** A large heap is seldom collected. This forces that, and says whether Spark's cleaner may still be at work. */
  def mayYetGo(): Boolean = synchronized {
    if (collectedAt.forall(at => (at + CollectionPeriod).isOverdue())) {
      System.gc()
      collectedAt = Some(Deadline.now)
    }
    (collectedAt.get + CleanerDelay).hasTimeLeft()
  }
}

private object Broadcasts {
  private val CleanerDelay = 5.seconds
  private val CollectionPeriod = 20.seconds
}
