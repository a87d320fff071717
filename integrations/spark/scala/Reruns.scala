package org.apache.spark.shuffle.keelring

import scala.collection.mutable

/** What a task reads of a shuffle. `endsJob` says that its stage makes a job's result, and not another shuffle. */
private case class Claim(stage: Int, endsJob: Boolean, maps: Range, partitions: Range)

/**
 * The driver's record of one shuffle, by which no answer has rows of two unlike runs of a map task.
 *
 * Each map task tells its [[RowDigest]] before it has an output, and each reader makes a claim before it has a row.
 * A run with another sum is admitted only while nobody has a claim on that task's output.
 */
private class Reruns {
  /** For each map task, the sum of all its admitted runs, or None if they differ. Spark may have kept any of them. */
  private val sums = mutable.LongMap.empty[Option[Long]]
  private val claims = mutable.LongMap.empty[List[Claim]]

  /** Spark's epoch when a run with another sum was last admitted. A task of an earlier one may know the old output. */
  private var changedAt = Long.MinValue

  /** Admits a first run, or one like all before it. */
  def admitsAsSame(map: Int, sum: Long): Boolean = synchronized(sums.getOrElseUpdate(map, Some(sum)).contains(sum))

  /** A job that has ended with all of an output needs no more of it. One with a part may have a sequel, as in `toLocalIterator`. */
  def admitsAsOther(map: Int, partitions: Int, epoch: Long, isInJob: Int => Boolean): Boolean = synchronized {
    val isFree = claims.values.flatten.filter(_.maps.contains(map)).groupBy(_.stage).forall { case (stage, own) =>
      own.head.endsJob && !isInJob(stage) && own.iterator.flatMap(_.partitions).toSet.size == partitions
    }
    if (isFree) {
      sums(map) = None
      changedAt = epoch
    }
    isFree
  }

  def grants(task: Long, epoch: Long, claim: Claim): Boolean = synchronized {
    if (epoch >= changedAt) claims(task) = claim :: claims.getOrElse(task, Nil)
    epoch >= changedAt
  }

  /** The task has failed, so nothing comes of what it has read. */
  def withdraw(task: Long): Unit = synchronized(claims -= task)
}
