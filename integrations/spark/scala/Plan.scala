package org.apache.spark.shuffle.keelring

import java.util.BitSet

import scala.collection.mutable

/**
 * What an adaptive plan may have assumed of one shuffle. It reads no partition that was empty, and may drop
 * a limit or a join for the number of rows. So it also suits other runs that have as many rows, in the same partitions.
 */
private class Plan {
  /** The jobs that have asked for the outputs' sizes. Only the scheduler's thread uses this. */
  val jobs = mutable.Set.empty[Int]

  /** The partitions that the first runs have filled. */
  private val filled = new BitSet

  /** The rows of each map task's last run, and how many more these are in all than those of the first runs. */
  private val rows = mutable.LongMap.empty[Long]
  private var surplus = 0L

  private var isKnown = true

  def addFirst(run: Run): Unit = {
    filled.or(run.filled)
    rows(run.map) = run.rows
  }

  /** A map task has had unlike runs before the plan was made, which may therefore rest on either. */
  def forget(): Unit = isKnown = false

  def hasRoomFor(run: Run): Boolean = isKnown && run.filled.stream.allMatch(filled.get(_))

  def replace(run: Run): Unit = surplus += run.rows - rows.put(run.map, run.rows).get

  /** Rows may move between map tasks, so this can be told only when all have run. */
  def hasItsRows: Boolean = surplus == 0
}
