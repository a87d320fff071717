package org.apache.spark.shuffle.keelring

import scala.collection.mutable

import org.apache.spark.SparkException

/**
 * The driver's record of one shuffle, by which no answer has rows of two unlike runs of a map task.
 *
 * Each map task tells its [[RowDigest]] before it has an output, and each reader makes a claim before it has a row.
 * A run with another sum is admitted only while nobody has a claim on that task's output. Spark keeps the admitted run
 * that ends last, however late that is. So the readers of such a task must also agree on the run that they have found.
 */
private class Reruns {
  /** For each map task, the sum of all its admitted runs, or None if they differ. Spark may have kept any of them. */
  private val sums = mutable.LongMap.empty[Option[Long]]

  /** For each reading task, the map tasks that it reads. A claim outlasts its job, as a broadcast or a subquery does. */
  private val claims = mutable.LongMap.empty[List[Range]]

  /** Spark's epoch when a run with another sum was last admitted. A task of an earlier one may know the old output. */
  private var changedAt = Long.MinValue

  /** The sum of each run, by its map task and its output's id. */
  private val runs = mutable.Map.empty[(Int, Long), Long]

  private var unlike = Set.empty[Int]

  /** For a map task with unlike runs, the sum that its first reader found. */
  private val chosen = mutable.LongMap.empty[Long]

  /** The jobs that have asked for the outputs' sizes. Only the scheduler's thread uses this. */
  val planners = mutable.Set.empty[Int]

  def note(map: Int, output: Long, sum: Long): Unit = synchronized(runs((map, output)) = sum)

  /** Admits a first run, or one like all before it. */
  def admitsAsSame(map: Int, sum: Long): Boolean = synchronized(sums.getOrElseUpdate(map, Some(sum)).contains(sum))

  def admitsAsOther(map: Int, epoch: Long): Boolean = synchronized {
    val isFree = !claims.values.flatten.exists(_.contains(map))
    if (isFree) {
      sums(map) = None
      unlike += map
      chosen -= map
      changedAt = epoch
    }
    isFree
  }

  /** If the claim is granted, this gives those of its map tasks that have had unlike runs. */
  def grant(task: Long, epoch: Long, claim: Range): Option[Array[Int]] = synchronized {
    if (epoch >= changedAt) claims(task) = claim :: claims.getOrElse(task, Nil)
    if (epoch >= changedAt) Some(unlike.toArray.filter(claim.contains(_))) else None
  }

  /** Whether a reader has found the same rows as all before it. An output without rows shows no id. */
  def agrees(found: Array[(Int, Option[Long])]): Boolean = synchronized {
    found.forall { case (map, output) =>
      output.fold(Option(0L))(id => runs.get((map, id))).exists(sum => chosen.getOrElseUpdate(map, sum) == sum)
    }
  }

  /** The task has failed, so nothing comes of what it has read. */
  def withdraw(task: Long): Unit = synchronized(claims -= task)
}

private object Reruns {
  def refusal: SparkException = new SparkException(
    "A map task ran again, and gave other rows or placed them differently than in an output that has been used. " +
      "Rows would be lost or repeated. Discard what the job has written, and build its query anew.")
}
