package org.apache.spark.shuffle.keelring

import org.apache.spark.TaskContext
import org.apache.spark.scheduler.MapStatus
import org.apache.spark.shuffle.{ShuffleWriteMetricsReporter, ShuffleWriter}
import org.apache.spark.sql.catalyst.expressions.UnsafeRow

/**
 * Sends SQL's rows to the pool while the map task makes them, with no sort and no file.
 *
 * If the pool refuses, Spark's own writer gets all rows, beginning with those that were written here. So it does if
 * the index is full, which takes very many partitions and little memory, since only a sort can make fewer frames of those.
 * So nothing is counted until the parcel is sealed.
 *
 * @param toFile makes that writer, and hears how many bytes were taken back from the pool, and why if the pool is not to blame
 */
private class RowWriter[K, V](
    shuffle: RowShuffle,
    map: Long,
    upload: Upload,
    context: TaskContext,
    metrics: ShuffleWriteMetricsReporter,
    toFile: (Long, Option[String]) => ShuffleWriter[K, V]) extends ShuffleWriter[K, V] {
  private val partitions = shuffle.dependency.partitioner.numPartitions
  private val index = new Index(map, partitions)
  private val frames = new Frames.Encoder(upload, map, shuffle.compresses)
  private val buffers = new RowBuffers(partitions, context.taskMemoryManager(), send)
  private val sums = new RowSums(shuffle.dependency)
  private var rowCount, rowBytes, sendingNanos = 0L
  private var status = Option.empty[MapStatus]
  private var fallback = Option.empty[ShuffleWriter[K, V]]

  // Spark does not stop a writer after an `Error`, and its executor may live on after one for lack of memory.
  context.addTaskCompletionListener[Unit](_ => upload.close())

  override def write(rows: Iterator[Product2[K, V]]): Unit = {
    val hasAll = gather(rows)
    buffers.flushAll()
    context.taskMetrics().incPeakExecutionMemory(buffers.peakBytes)
    val began = System.nanoTime
    val place =
      if (rowCount == 0) Some(Location.Empty)
      else if (upload.isRefused) None
      else { index.writeTo(upload); upload.seal() }
    metrics.incWriteTime(sendingNanos + System.nanoTime - began)
    place match {
      case Some(at) =>
        status = Some(sums.status(at, index.sizes, map))
        shuffle.dataSize.foreach(_.add(rowBytes))
        metrics.incRecordsWritten(rowCount)
        metrics.incBytesWritten(index.sizes.foldLeft(0L)(_ + _))
      case None =>
        val sections = index.extents.map { case (partition, length) => Section(map, partition, length, () => Upload.damaged) }
        val again = new RowReader(upload.takeBack(), sections, shuffle.fields, new RowCount, _ => context.killTaskIfInterrupted())
        fallback = Some(toFile(upload.takenBack, Some(Why.Scattered).filter(_ => index.isFull)))
        // The pool gets its pages back as soon as their rows have been read.
        fallback.get.write(again.asInstanceOf[Iterator[Product2[K, V]]] ++ {
          upload.close()
          if (hasAll) Iterator.empty else rows
        })
    }
  }

  override def getPartitionLengths(): Array[Long] = fallback.fold(index.sizes)(_.getPartitionLengths())

  override def stop(success: Boolean): Option[MapStatus] = {
    buffers.discard()
    upload.close()
    fallback.fold(status.filter(_ => success))(_.stop(success))
  }

  /** Takes rows until the pool refuses, and says whether it took them all. */
  private def gather(rows: Iterator[Product2[K, V]]): Boolean = {
    while (!upload.isRefused) {
      if (!rows.hasNext) return true
      val pair = rows.next()
      val partition = pair._1.asInstanceOf[Int]
      val row = pair._2.asInstanceOf[UnsafeRow]
      buffers.add(partition, row)
      sums.add(partition, row)
      rowCount += 1
      rowBytes += row.getSizeInBytes
    }
    false
  }

  private def send(partition: Int, rows: Array[Byte], length: Int): Unit = {
    val (began, before) = (System.nanoTime, upload.length)
    frames.write(rows, length)
    index.add(partition, upload.length - before)
    if (index.isFull) upload.stop()
    sendingNanos += System.nanoTime - began
  }
}
