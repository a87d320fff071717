package org.apache.spark.shuffle.keelring

import org.apache.spark.scheduler.MapStatus
import org.apache.spark.shuffle.ShuffleWriter
import org.apache.spark.util.CompletionIterator

/** Fails a map task after its last row, and so before it has an output, unless the driver's [[Reruns]] admit its sum. */
private class CheckedWriter[K, V](writer: ShuffleWriter[K, V], digest: RowDigest, isAdmitted: Long => Boolean)
    extends ShuffleWriter[K, V] {
  override def write(rows: Iterator[Product2[K, V]]): Unit = {
    val summed = rows.map { row => digest.add(row._1, row._2); row }
    writer.write(CompletionIterator[Product2[K, V], Iterator[Product2[K, V]]](summed, if (!digest.needsReadBack) check()))
    if (digest.needsReadBack) {
      digest.readBack(getPartitionLengths())
      check()
    }
  }

  override def getPartitionLengths(): Array[Long] = writer.getPartitionLengths()

  override def stop(success: Boolean): Option[MapStatus] = writer.stop(success)

  private def check(): Unit = if (!isAdmitted(digest.sum)) throw Reruns.refusal
}
