package org.apache.spark.shuffle.keelring

import java.util.concurrent.TimeUnit.SECONDS

import scala.collection.mutable

import org.apache.spark.SparkContext
import org.apache.spark.internal.{config, Logging}
import org.apache.spark.scheduler.{SparkListener, SparkListenerEvent, SparkListenerJobEnd, SparkListenerJobStart}
import org.apache.spark.sql.execution.ui.SparkListenerSQLExecutionEnd
import org.apache.spark.util.Utils

/**
 * Spark drops a shuffle only after the driver has collected garbage, which a large heap does seldom. This forces
 * a collection when room is short. So it never takes a shuffle that the program could still read.
 * See journal/1142-finished-shuffles-make-room.md.
 */
private class Collector(sc: SparkContext, placements: Placements) extends SparkListener with Logging {
  import Collector._

  @volatile private var hasJobEnded = false
  private var hasCollected = false
  private var collectedAt, roomUntil = System.nanoTime

  /** For how long collections could still pause the driver, after the last one. */
  private var credit = CreditMax

  /** A query keeps its shuffles until its last job has ended. Only the listener's thread uses this. */
  private val jobsOfQueries = mutable.Set.empty[Int]

  if (sc.conf.get(config.CLEANER_REFERENCE_TRACKING)) sc.listenerBus.addToManagementQueue(this)

  override def onJobStart(start: SparkListenerJobStart): Unit =
    if (Option(start.properties).exists(_.containsKey("spark.sql.execution.id"))) jobsOfQueries += start.jobId

  override def onJobEnd(end: SparkListenerJobEnd): Unit = if (!jobsOfQueries.remove(end.jobId)) hasJobEnded = true

  override def onOtherEvent(event: SparkListenerEvent): Unit = if (event.isInstanceOf[SparkListenerSQLExecutionEnd]) hasJobEnded = true

  private def creditNow = math.min(CreditMax, credit + (System.nanoTime - collectedAt) / PausedShare)

  /** Whether a collection could give pages back. A program may also let go of a shuffle long after its job. */
  def isDue: Boolean = synchronized {
    def isWorthAGuess = hasCollected && System.nanoTime - collectedAt > IdlePeriod && creditNow == CreditMax
    (hasJobEnded && creditNow > 0 || isWorthAGuess) && placements.inPool.nonEmpty
  }

  /** Collects if that is due. Says whether pages are on their way back, so that a refused task should try again. */
  def makeRoom(): Boolean = synchronized {
    if (isDue) {
      val (before, began, held) = (creditNow, System.nanoTime, placements.inPool)
      hasJobEnded = false
      hasCollected = true
      System.gc()
      collectedAt = System.nanoTime
      val bytes = held.collect { case (shuffle, bytes) if Dependencies.of(shuffle).isEmpty => bytes }.sum
      credit = before - math.max(0, collectedAt - began - bytes * NanosPerByte)
      if (bytes > 0) logInfo(s"Room in Keelring is short, so finished shuffles give back ${Utils.bytesToString(bytes)}")
      if (bytes >= Buffers.Bytes) roomUntil = collectedAt + RoomDelay
    }
    System.nanoTime - roomUntil < 0
  }
}

private object Collector {
  /** A collection pays for itself as far as a disk would need that long for the bytes that it frees, at 100 MB/s. */
  private val NanosPerByte = 10

  /** Beyond that, collections pause the driver for a fiftieth of its time at most, and for this much at once. */
  private val PausedShare = 50
  private val CreditMax = SECONDS.toNanos(3)

  private val IdlePeriod = SECONDS.toNanos(10)

  /** Spark's cleaner and the pool take less than a second, but a team's count lags by two more. */
  val RoomDelay: Long = SECONDS.toNanos(3)
}
