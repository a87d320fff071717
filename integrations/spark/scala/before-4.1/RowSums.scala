package org.apache.spark.shuffle.keelring

import org.apache.spark.ShuffleDependency
import org.apache.spark.scheduler.MapStatus
import org.apache.spark.sql.catalyst.expressions.UnsafeRow
import org.apache.spark.storage.BlockManagerId

/** These versions of Spark keep no checksum of a map task's rows. */
private class RowSums(shuffle: ShuffleDependency[_, _, _]) {
  def add(partition: Int, row: UnsafeRow): Unit = ()

  def status(at: BlockManagerId, sizes: Array[Long], map: Long): MapStatus = MapStatus(at, sizes, map)
}
