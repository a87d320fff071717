package org.apache.spark.scheduler

import scala.jdk.CollectionConverters._

import org.apache.spark.SparkContext

/** What the driver's part must know of tasks. Spark shows some of that only to this package. */
private[spark] class KeelringTasks(sc: SparkContext) {
  private val scheduler = sc.taskScheduler.asInstanceOf[TaskSchedulerImpl]

  /** Every task that has begun has a lower id. */
  def nextId: Long = scheduler.nextTaskId.get

  /** The shuffle and the id of each map task that is running. */
  def runningMaps: Seq[(Int, Long)] = for {
    (task, tasks) <- scheduler.taskIdToTaskSetManager.asScala.toSeq
    shuffle <- tasks.taskSet.shuffleId
  } yield (shuffle, task)

  def isAlive(executor: String): Boolean = scheduler.isExecutorAlive(executor)
}
