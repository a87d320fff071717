package org.apache.spark.shuffle.keelring

import scala.annotation.tailrec

import org.apache.spark.TaskContext
import org.apache.spark.scheduler.MapStatus
import org.apache.spark.shuffle.ShuffleWriter
import org.apache.spark.util.CompletionIterator

/** Fails a map task after its last row, and so before it has an output, unless the driver's [[Reruns]] admit its sum. */
private class CheckedWriter[K, V](writer: ShuffleWriter[K, V], digest: RowDigest, context: TaskContext, ask: () => Option[Boolean])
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

  @tailrec
  private def check(): Unit = ask() match {
    case Some(isAdmitted) => if (!isAdmitted) throw Reruns.refusal
    case None =>
      Thread.sleep(200)
      context.killTaskIfInterrupted()
      check()
  }
}
