package org.apache.spark.shuffle.keelring

import scala.collection.mutable

import org.apache.spark.Success
import org.apache.spark.scheduler._
import org.apache.spark.sql.execution.ui.SparkListenerSQLExecutionEnd

/**
 * The results that tasks have made straight from cached RDDs, for as long as Spark may still combine them with other rows.
 * That is until their job ends. In a query, whose subqueries are jobs of their own, it is until the query ends.
 * A broadcast may outlive its query. What a program does with the result of an earlier job is not known here.
 */
private class CacheResults extends SparkListener {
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

  override def onJobStart(start: SparkListenerJobStart): Unit = synchronized {
    def property(key: String) = Option(start.properties).flatMap(it => Option(it.getProperty(key)))
    for (stage <- start.stageInfos.sortBy(_.stageId).lastOption if stage.shuffleDepId.isEmpty) {
      val isBroadcast = property("spark.job.tags").exists(_.contains("broadcast exchange"))
      val (query, caches) = (property("spark.sql.execution.id"), stage.rddInfos.filter(_.storageLevel.isValid).map(_.id).toSet)
      // An adaptive query fills a cache by a job on that very RDD, and keeps none of its rows.
      val onlyFills = query.nonEmpty && stage.rddInfos.head.storageLevel.isValid
      if (caches.nonEmpty && !onlyFills) results(stage.stageId) = new Result(start.jobId, query, isBroadcast, caches)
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
