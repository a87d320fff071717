package org.apache.spark.shuffle.keelring

import org.apache.spark.ShuffleDependency
import org.apache.spark.scheduler.MapStatus
import org.apache.spark.shuffle.checksum.RowBasedChecksum
import org.apache.spark.sql.catalyst.expressions.UnsafeRow
import org.apache.spark.storage.BlockManagerId

/** The checksum by which Spark notices that a repeated map task has made other rows, if a job asks for it. */
private class RowSums(shuffle: ShuffleDependency[_, _, _]) {
  // These are new ones, because Spark's own writer uses the shuffle's if it gets the rows after all.
  private val sums: Array[RowBasedChecksum] = shuffle.rowBasedChecksums.headOption.fold(shuffle.rowBasedChecksums) { one =>
    val constructor = one.getClass.getConstructor()
    shuffle.rowBasedChecksums.map(_ => constructor.newInstance(): RowBasedChecksum)
  }

  def add(partition: Int, row: UnsafeRow): Unit = if (sums.length > 0) sums(partition).update(partition, row)

  def status(at: BlockManagerId, sizes: Array[Long], map: Long): MapStatus =
    MapStatus(at, sizes, map, RowBasedChecksum.getAggregatedChecksumValue(sums))
}
