package org.apache.spark.shuffle.keelring

import java.util.Properties

import scala.collection.mutable

import org.apache.spark.Success
import org.apache.spark.scheduler._
import org.apache.spark.sql.execution.ui.SparkListenerSQLExecutionEnd
import org.apache.spark.storage.BroadcastBlockId

/**
 * The results that tasks have made from cached RDDs, also through shuffles, for as long as Spark may still combine them
 * with other rows. That is until their job ends. In a query, whose subqueries are jobs of their own, it is until the
 * query ends. What a program does with the result of an earlier job is not known here.
 *
 * A broadcast may outlive its query. Spark does not say which broadcast a job's result has become, but it is one of those
 * from between the job's start and the query's success. It counts until all of these are garbage.
 */
private class CacheResults(broadcasts: Broadcasts) extends SparkListener {
  import CacheResults._

  private class Result(val job: Int, val query: Option[String], val isBroadcast: Boolean, val caches: Set[Int]) {
    /** The first of the tasks that have succeeded. */
    var first = Long.MaxValue
    val partitions = mutable.BitSet.empty
    var hasSucceeded = false

    /** A broadcast of this result has at least this id. */
    val firstBroadcast: Long = broadcastsSeen
  }

  /** By the number of each job's last stage. */
  private val results = mutable.Map.empty[Int, Result]

  /** The broadcasts of the queries that have succeeded. */
  private var finished = List.empty[Finished]

  /** For each cached RDD, the first task that has made a broadcast whose id is not known. That counts for good. */
  private val untraced = mutable.Map.empty[Int, Long]

  /** This lags behind [[Broadcasts.nextId]] as far as these events do. */
  private var broadcastsSeen = 0L

  /** Whether such a result has come of this RDD, by a task before `floor`. This leaves [[hasFinishedBroadcast]] out. */
  def hasAny(cache: Int, floor: Long): Boolean = hasAnyBeside(-1, cache, floor)

  /** The same for a broadcast that counts only until it is garbage. */
  def hasFinishedBroadcast(cache: Int, floor: Long): Boolean = synchronized {
    finished.exists(it => it.caches(cache) && it.first < floor && it.ids.exists(broadcasts.isAlive))
  }

  /** Whether any result or broadcast has come of this RDD, other than this stage's. */
  def hasOther(stage: Int, cache: Int): Boolean = synchronized {
    hasAnyBeside(stage, cache, Long.MaxValue) || hasFinishedBroadcast(cache, Long.MaxValue)
  }

  private def hasAnyBeside(stage: Int, cache: Int, floor: Long): Boolean = synchronized {
    untraced.get(cache).exists(_ < floor) || results.exists { case (at, it) => at != stage && it.caches(cache) && it.first < floor }
  }

  /** The partitions of which this stage has made such a result. */
  def partitionsOf(stage: Int): List[Int] = synchronized(results.get(stage).toList.flatMap(_.partitions))

  override def onJobStart(start: SparkListenerJobStart): Unit = synchronized {
    for (stage <- start.stageInfos.sortBy(_.stageId).lastOption if stage.shuffleDepId.isEmpty) {
      // The event also lists the stages whose outputs are there already.
      val (query, caches) = (property(start.properties, "spark.sql.execution.id"), start.stageInfos.flatMap(cachesOf).toSet)
      // An adaptive query fills a cache by a job on that very RDD, and keeps none of its rows.
      val onlyFills = query.nonEmpty && stage.rddInfos.head.storageLevel.isValid
      if (caches.nonEmpty && !onlyFills) results(stage.stageId) = new Result(start.jobId, query, isBroadcast(start.properties), caches)
    }
  }

  override def onTaskEnd(end: SparkListenerTaskEnd): Unit = synchronized {
    for (result <- results.get(end.stageId) if end.reason == Success) {
      result.first = result.first.min(end.taskInfo.taskId)
      result.partitions += end.taskInfo.partitionId
    }
  }

  override def onBlockUpdated(event: SparkListenerBlockUpdated): Unit = event.blockUpdatedInfo.blockId match {
    case BroadcastBlockId(id, _) => synchronized { broadcastsSeen = broadcastsSeen.max(id + 1) }
    case _ =>
  }

  override def onJobEnd(end: SparkListenerJobEnd): Unit = synchronized {
    for (result <- results.values if result.job == end.jobId) result.hasSucceeded = end.jobResult == JobSucceeded
    remove(it => it.job == end.jobId && it.query.isEmpty, hasQuerySucceeded = false)
  }

  override def onOtherEvent(event: SparkListenerEvent): Unit = event match {
    case end: SparkListenerSQLExecutionEnd => remove(_.query.contains(end.executionId.toString), end.errorMessage.forall(_.isEmpty))
    case _ =>
  }

  override def onUnpersistRDD(event: SparkListenerUnpersistRDD): Unit = synchronized {
    untraced -= event.rddId
    finished = finished.map(it => it.copy(caches = it.caches - event.rddId)).filter(_.caches.nonEmpty)
  }

  private def remove(isOver: Result => Boolean, hasQuerySucceeded: Boolean): Unit = synchronized {
    for ((stage, result) <- results.toList if isOver(result)) {
      results -= stage
      if (result.isBroadcast && result.partitions.nonEmpty) keep(result, hasQuerySucceeded && result.hasSucceeded)
    }
  }

  /** After a failure, a thread may still be making the broadcast. */
  private def keep(result: Result, isMade: Boolean): Unit = if (isMade) {
    finished ::= Finished(result.caches, result.first, (result.firstBroadcast until broadcasts.nextId).toList)
    finished = finished.map(it => it.copy(ids = it.ids.filter(broadcasts.isAlive))).filter(_.ids.nonEmpty)
  } else {
    for (cache <- result.caches) untraced(cache) = untraced.getOrElse(cache, result.first).min(result.first)
  }
}

private object CacheResults {
  /** A broadcast with one of these ids has rows of these RDDs, which task `first` was the first to read. */
  private case class Finished(caches: Set[Int], first: Long, ids: List[Long])

  /** The cached RDDs among a stage's own. */
  def cachesOf(stage: StageInfo): Set[Int] = stage.rddInfos.filter(_.storageLevel.isValid).map(_.id).toSet

  private def isBroadcast(job: Properties): Boolean = property(job, "spark.job.tags").exists(_.contains("broadcast exchange"))

  private def property(job: Properties, key: String): Option[String] = Option(job).flatMap(it => Option(it.getProperty(key)))
}
