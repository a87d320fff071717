package org.apache.spark.shuffle.keelring

import scala.collection.concurrent.TrieMap
import scala.collection.mutable

import org.apache.spark.Success
import org.apache.spark.scheduler._

/**
 * The stages that have a cached RDD among their inputs. Their tasks may get a shuffle's rows from the cache,
 * and then make no claim on that shuffle. So each of them counts as a reader of all the shuffles behind the cache.
 *
 * @param hasRead hears of each such task that has succeeded: the shuffles behind it, and the one that it has written
 */
private class CacheReaders(tasks: KeelringTasks, hasRead: (Set[Int], Option[Int]) => Unit) extends SparkListener {
  private class Attempt(val caches: Set[Int], val sources: Set[Int], val target: Option[Int]) {
    val running = TrieMap.empty[Long, Unit]
    var isComplete = false
  }

  /** By the numbers of the stage and of its attempt. */
  private val attempts = TrieMap.empty[(Int, Int), Attempt]

  def cachesOf(task: WatchedTask): Set[Int] = attempts.get((task.stage, task.stageAttempt)).fold(Set.empty[Int])(_.caches)

  /** The tasks that may still be using this shuffle's cached rows. Call it between events. */
  def runningOn(shuffle: Int): List[Long] = for {
    ((stage, _), attempt) <- attempts.toList if attempt.sources(shuffle)
    task <- attempt.running.keys if tasks.hasStage(stage) || tasks.watch(task).nonEmpty
  } yield task

  override def onStageSubmitted(event: SparkListenerStageSubmitted): Unit = {
    val stage = event.stageInfo
    val caches = CacheResults.cachesOf(stage)
    if (caches.nonEmpty) {
      // The event lists the stage's own RDDs. Their parents include the RDDs that its shuffles were written from.
      val parents = stage.rddInfos.map(it => it.id -> it.parentIds).toMap
      val behind = mutable.Set.empty[Int]
      var next = caches
      while (next.nonEmpty) next = next.flatMap(parents.getOrElse(_, Nil)).filter(behind.add)
      val sources = Dependencies.alive.filter(it => stage.parentIds.nonEmpty && behind(it.rdd.id)).map(_.shuffleId).toSet
      attempts((stage.stageId, stage.attemptNumber())) = new Attempt(caches, sources, stage.shuffleDepId)
    }
  }

  override def onTaskStart(start: SparkListenerTaskStart): Unit =
    update(start.stageId, start.stageAttemptId)(_.running(start.taskInfo.taskId) = ())

  override def onTaskEnd(end: SparkListenerTaskEnd): Unit = update(end.stageId, end.stageAttemptId) { attempt =>
    if (end.reason == Success) hasRead(attempt.sources, attempt.target)
    attempt.running -= end.taskInfo.taskId
  }

  override def onStageCompleted(event: SparkListenerStageCompleted): Unit =
    update(event.stageInfo.stageId, event.stageInfo.attemptNumber())(_.isComplete = true)

  private def update(stage: Int, number: Int)(change: Attempt => Unit): Unit = for (attempt <- attempts.get((stage, number))) {
    change(attempt)
    if (attempt.isComplete && attempt.running.isEmpty) attempts.remove((stage, number))
  }
}
