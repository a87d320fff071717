package org.apache.spark.shuffle.keelring

import scala.collection.mutable

import com.codahale.metrics.MetricRegistry

import org.apache.spark.{SparkContext, Success}
import org.apache.spark.internal.Logging
import org.apache.spark.metrics.source.Source
import org.apache.spark.scheduler._
import org.apache.spark.util.Utils.bytesToString

/** Why an output is not in the pool. These are the names of metrics, and travel in messages. */
private object Why {
  val PoolFull = "poolFull"
  val AtLimit = "atLimit"
  val Unavailable = "poolUnavailable"
  val TooLarge = "tooLarge"
  val Scattered = "scattered"
  val CutOff = "executorCutOff"
  val Repeated = "repeated"

  val texts: Map[String, String] = Map(
    PoolFull -> "the pool was full",
    AtLimit -> "the team or the application was at its limit",
    Unavailable -> "the pool was slow, silent or absent (the executors' logs say more)",
    TooLarge -> "earlier outputs of this shuffle had not fitted",
    Scattered -> "a task had too little memory to gather the rows of so many partitions",
    CutOff -> "an executor could not reach the pool",
    Repeated -> "the task or its stage ran for the third time")
}

/**
 * The driver's record of where map outputs went, and why, for its log and its metrics.
 * It also keeps a shuffle from sending one output after another that must be taken back.
 * See journal/1143-outputs-that-do-not-fit.md.
 */
private class Placements(sc: SparkContext) extends SparkListener with Source with Logging {
  override val sourceName = "keelring"
  override val metricRegistry = new MetricRegistry

  private val places = Map("localFiles" -> "executors' files", "overflow" -> "the overflow path")
  private val poolBytes = metricRegistry.counter("bytes.pool")
  private val takenBackBytes = metricRegistry.counter("bytes.takenBack")
  private def counter(place: String, why: String) = metricRegistry.counter(s"bytes.$place.$why")
  for (place <- places.keys; why <- Why.texts.keys) counter(place, why)

  private class Shuffle {
    var inPool, takenBack = 0L
    val elsewhere = mutable.SortedMap.empty[(String, String), Long].withDefaultValue(0)

    /** The place and the reason of each output that is not in the pool, until its task's end is heard of. */
    val reported = mutable.LongMap.empty[(String, String)]

    /** How many outputs were sent in vain, and how many tasks are yet to send no large one. */
    var futile, toSkip = 0
  }

  private val shuffles = mutable.Map.empty[Int, Shuffle]
  private val stages = mutable.Map.empty[Int, Int]

  sc.listenerBus.addToManagementQueue(this)
  sc.env.metricsSystem.registerSource(this)

  private def recordOf(shuffle: Int) = shuffles.getOrElseUpdate(shuffle, new Shuffle)

  /** The bytes of each shuffle that has some in the pool. */
  def inPool: Map[Int, Long] = synchronized(shuffles.collect { case (id, it) if it.inPool > 0 => id -> it.inPool }.toMap)

  /** One vain output may be an outlier, and costs the others nothing. Each further one makes the pause four times as long. */
  def notInPool(shuffle: Int, task: Long, isLocal: Boolean, why: String, takenBack: Long, isFutile: Boolean): Unit = synchronized {
    val record = recordOf(shuffle)
    record.reported(task) = (if (isLocal) "localFiles" else "overflow", why)
    record.takenBack += takenBack
    takenBackBytes.inc(takenBack)
    if (isFutile) {
      record.futile = math.min(record.futile + 1, 15)
      record.toSkip = (1 << 2 * record.futile) - 4
    }
  }

  /** Each map task asks this once. */
  def maySendLarge(shuffle: Int): Boolean = synchronized {
    val record = recordOf(shuffle)
    try record.toSkip == 0 finally record.toSkip = math.max(0, record.toSkip - 1)
  }

  /** Says whether the shuffle has had outputs outside the pool. */
  def drop(shuffle: Int): Boolean = synchronized {
    stages --= stages.keys.filter(stages(_) == shuffle).toList
    val record = shuffles.remove(shuffle)
    if (record.exists(_.inPool >= Buffers.Bytes)) for (other <- shuffles.values) { other.futile = 0; other.toSkip = 0 }
    record.exists(it => it.elsewhere.nonEmpty || it.reported.nonEmpty)
  }

  override def onStageSubmitted(event: SparkListenerStageSubmitted): Unit = synchronized {
    for (shuffle <- event.stageInfo.shuffleDepId if Dependencies.of(shuffle).exists(!_.shuffleMergeAllowed)) {
      stages(event.stageInfo.stageId) = shuffle
    }
  }

  override def onTaskEnd(end: SparkListenerTaskEnd): Unit = synchronized {
    for (shuffle <- stages.get(end.stageId); record = recordOf(shuffle)) {
      val reported = record.reported.remove(end.taskInfo.taskId)
      for (metrics <- Option(end.taskMetrics) if end.reason == Success; bytes = metrics.shuffleWriteMetrics.bytesWritten) reported match {
        case Some(key) =>
          record.elsewhere(key) += bytes
          counter(key._1, key._2).inc(bytes)
        case None =>
          record.inPool += bytes
          poolBytes.inc(bytes)
      }
    }
  }

  override def onStageCompleted(event: SparkListenerStageCompleted): Unit = synchronized {
    for (shuffle <- stages.get(event.stageInfo.stageId); record <- shuffles.get(shuffle)) {
      val start = s"Shuffle $shuffle has written ${bytesToString(record.inPool)} to Keelring"
      val others = for (((place, why), bytes) <- record.elsewhere.toList)
        yield s"; ${bytesToString(bytes)} to ${places(place)}, because ${Why.texts(why)}"
      val waste = if (record.takenBack == 0) "" else s". ${bytesToString(record.takenBack)} were sent and taken back"
      if (others.isEmpty) logInfo(s"$start.") else logWarning(s"$start${others.mkString}$waste.")
    }
  }
}
