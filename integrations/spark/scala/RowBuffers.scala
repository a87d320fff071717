package org.apache.spark.shuffle.keelring

import java.util.Arrays

import org.apache.spark.memory.{MemoryConsumer, MemoryMode, TaskMemoryManager}
import org.apache.spark.sql.catalyst.expressions.UnsafeRow
import org.apache.spark.unsafe.Platform

/**
 * Gathers each partition's rows until they fill a frame. The buffers grow as they are used, with memory that
 * Spark grants. When it grants no more, or another of the task's operators needs that memory, all of them are
 * sent as they are. So spilling writes no file.
 *
 * @param send takes a partition, and its rows with their length in bytes
 */
private class RowBuffers(partitions: Int, memory: TaskMemoryManager, send: (Int, Array[Byte], Int) => Unit)
    extends MemoryConsumer(memory, MemoryMode.ON_HEAP) {
  import RowBuffers._

  private val frameBytes = Integer.highestOneBit((BytesMax / partitions.max(1)).max(FrameBytesMin).min(FrameBytesMax))
  private val buffers = new Array[Array[Byte]](partitions)
  private val filled = new Array[Int](partitions)
  private var held, most = 0L
  private val owner = Thread.currentThread

  /** Once another operator has needed memory, asking for it again would only make that operator spill. */
  private var isContested = false

  /** Another thread has taken back the memory of buffers that are yet to be sent. */
  @volatile private var mustFlush = false

  Arrays.fill(buffers.asInstanceOf[Array[AnyRef]], Array.emptyByteArray)

  def peakBytes: Long = most

  def add(partition: Int, row: UnsafeRow): Unit = {
    if (mustFlush) flushAll()
    val size = row.getSizeInBytes
    if (size > frameBytes - 4) {
      flush(partition)
      val alone = new Array[Byte](4 + size)
      put(row, alone, 0)
      send(partition, alone, alone.length)
    } else {
      if (4 + size > buffers(partition).length - filled(partition)) makeRoom(partition, 4 + size)
      put(row, buffers(partition), filled(partition))
      filled(partition) += 4 + size
    }
  }

  def flushAll(): Unit = {
    for (partition <- 0 until partitions) flush(partition)
    discard()
  }

  def discard(): Unit = {
    Arrays.fill(buffers.asInstanceOf[Array[AnyRef]], Array.emptyByteArray)
    held = 0
    mustFlush = false
    giveBack()
  }

  /**
   * Spark calls this under the lock of `memory`. On the task's own thread, another operator can ask only between two
   * rows. Another thread, such as one that feeds Python, must not touch the buffers, so they go with the next row.
   */
  override def spill(size: Long, trigger: MemoryConsumer): Long = if (trigger eq this) 0 else {
    isContested = true
    val freed = giveBack()
    if (Thread.currentThread eq owner) flushAll() else mustFlush = true
    freed
  }

  private def giveBack(): Long = memory.synchronized {
    val used = getUsed
    if (used > 0) freeMemory(used)
    used
  }

  private def put(row: UnsafeRow, into: Array[Byte], at: Int): Unit = {
    Platform.putInt(into, Platform.BYTE_ARRAY_OFFSET.toLong + at, row.getSizeInBytes)
    row.writeToMemory(into, Platform.BYTE_ARRAY_OFFSET + 4L + at)
  }

  private def flush(partition: Int): Unit = if (filled(partition) > 0) {
    send(partition, buffers(partition), filled(partition))
    filled(partition) = 0
  }

  private def makeRoom(partition: Int, needed: Int): Unit = {
    if (filled(partition) + needed > frameBytes) flush(partition)
    if (filled(partition) + needed > buffers(partition).length) {
      val length = (2 * Integer.highestOneBit(filled(partition) + needed - 1)).max(frameBytes / 16)
      if (!isGranted(held + length - buffers(partition).length)) flushAll()
      held += length - buffers(partition).length
      most = most.max(held)
      buffers(partition) = Arrays.copyOf(buffers(partition), length)
    }
  }

  private def isGranted(bytes: Long): Boolean = bytes <= FreeBytes || bytes <= BytesMax && memory.synchronized {
    if (bytes > FreeBytes + getUsed && !isContested) acquireMemory(StepBytes)
    bytes <= FreeBytes + getUsed
  }
}

private object RowBuffers {
  private val BytesMax = 32 << 20
  private val FrameBytesMin = 4 << 10
  private val FrameBytesMax = 64 << 10

  /** A task has so much without asking, so that it gets on whatever its other operators hold. */
  private val FreeBytes = 2 << 20
  private val StepBytes = 2 << 20
}
