package org.apache.spark.shuffle.keelring

import scala.collection.mutable

/**
 * The driver's record of one shuffle, by which no answer has rows of two unlike runs of a map task.
 *
 * Each map task tells its [[RowDigest]] before it has an output, and each reader makes a claim before it has a row.
 * A run with another sum is admitted only while nobody has a claim on that task's output.
 */
private class Reruns {
  /** For each map task, the sum of all its admitted runs, or None if they differ. Spark may have kept any of them. */
  private val sums = mutable.LongMap.empty[Option[Long]]

  /** For each reading task, the map tasks that it reads. A claim outlasts its job, as a broadcast or a subquery does. */
  private val claims = mutable.LongMap.empty[List[Range]]

  /** Spark's epoch when a run with another sum was last admitted. A task of an earlier one may know the old output. */
  private var changedAt = Long.MinValue

  /** Admits a first run, or one like all before it. */
  def admitsAsSame(map: Int, sum: Long): Boolean = synchronized(sums.getOrElseUpdate(map, Some(sum)).contains(sum))

  def admitsAsOther(map: Int, epoch: Long): Boolean = synchronized {
    val isFree = !claims.values.flatten.exists(_.contains(map))
    if (isFree) {
      sums(map) = None
      changedAt = epoch
    }
    isFree
  }

  def grants(task: Long, epoch: Long, claim: Range): Boolean = synchronized {
    if (epoch >= changedAt) claims(task) = claim :: claims.getOrElse(task, Nil)
    epoch >= changedAt
  }

  /** The task has failed, so nothing comes of what it has read. */
  def withdraw(task: Long): Unit = synchronized(claims -= task)
}
