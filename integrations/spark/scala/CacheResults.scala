package org.apache.spark.shuffle.keelring

import java.util.Properties

import scala.collection.mutable

import org.apache.spark.Success
import org.apache.spark.scheduler._
import org.apache.spark.sql.execution.ui.SparkListenerSQLExecutionEnd

/**
 * The results that tasks have made from cached RDDs, also through shuffles, for as long as Spark may still combine them
 * with other rows. That is until their job ends. In a query, whose subqueries are jobs of their own, it is until the
 * query ends. A broadcast may outlive its query. What a program does with the result of an earlier job is not known here.
 */
private class CacheResults extends SparkListener {
  import CacheResults._

  private class Result(val job: Int, val query: Option[String], val isBroadcast: Boolean, val caches: Set[Int]) {
    /** The first of the tasks that have succeeded. */
    var first = Long.MaxValue
  }

  /** By the number of each job's last stage. */
  private val results = mutable.Map.empty[Int, Result]

  /** For each cached RDD, the first task that has made a broadcast of it. */
  private val broadcasts = mutable.Map.empty[Int, Long]

  /** Whether such a result has come of this RDD, by a task before `floor`. */
  def hasAny(cache: Int, floor: Long): Boolean = synchronized {
    broadcasts.get(cache).exists(_ < floor) || results.values.exists(it => it.caches(cache) && it.first < floor)
  }

  /** Whether a task of this stage has made such a result. */
  def hasBegun(stage: Int): Boolean = synchronized(results.get(stage).exists(_.first < Long.MaxValue))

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
      for (cache <- result.caches if result.isBroadcast) broadcasts(cache) = broadcasts.getOrElse(cache, result.first).min(result.first)
    }
  }

  override def onJobEnd(end: SparkListenerJobEnd): Unit = remove(it => it.job == end.jobId && it.query.isEmpty)

  override def onOtherEvent(event: SparkListenerEvent): Unit = event match {
    case end: SparkListenerSQLExecutionEnd => remove(it => it.query.contains(end.executionId.toString))
    case _ =>
  }

  override def onUnpersistRDD(event: SparkListenerUnpersistRDD): Unit = synchronized(broadcasts -= event.rddId)

  private def remove(isOver: Result => Boolean): Unit = synchronized(results --= results.keys.filter(it => isOver(results(it))).toList)
}

private object CacheResults {
  /** The cached RDDs among a stage's own. */
  def cachesOf(stage: StageInfo): Set[Int] = stage.rddInfos.filter(_.storageLevel.isValid).map(_.id).toSet

  private def isBroadcast(job: Properties): Boolean = property(job, "spark.job.tags").exists(_.contains("broadcast exchange"))

  private def property(job: Properties, key: String): Option[String] = Option(job).flatMap(it => Option(it.getProperty(key)))
}
