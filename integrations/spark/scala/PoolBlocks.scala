package org.apache.spark.shuffle.keelring

import java.io.InputStream
import java.nio.ByteBuffer

import org.apache.spark.{FetchFailed, TaskContext}
import org.apache.spark.network.buffer.{ManagedBuffer, NioManagedBuffer}
import org.apache.spark.storage.{BlockId, ShuffleBlockBatchId, ShuffleBlockId}

/** Outputs that Spark's own writers have made, as the blocks that its own reader takes. */
private class PoolBlocks(shuffle: Int, outputs: PoolOutputs) {
  private val numbers = outputs.maps.iterator.map(_.id).zipWithIndex.toMap

  /** The block, if it is in the pool. Its bytes are read only as its stream needs them. */
  def buffer(block: BlockId): Option[ManagedBuffer] = {
    val (id, first, end) = (block: @unchecked) match {
      case ShuffleBlockId(_, id, partition) => (id, partition, partition + 1)
      case ShuffleBlockBatchId(_, id, first, end) => (id, first, end)
    }
    for (number <- numbers.get(id)) yield new NioManagedBuffer(ByteBuffer.allocate(0)) {
      private val (from, until) = (outputs.position(number, first), outputs.position(number, end))
      override def size(): Long = until - from
      override def createInputStream(): InputStream = new Block(from, until)
    }
  }

  /**
   * If Spark's reader could not decode one of these blocks, it has blamed this executor, and would read the
   * same bytes again. This blames the block's server instead, whose outputs are given up as an executor's would be.
   */
  def takeBlame(context: TaskContext): Unit = context.fetchFailed.map(_.toTaskFailedReason).foreach {
    case FetchFailed(_, `shuffle`, id, _, _, why) if numbers.contains(id) =>
      context.setFetchFailed(outputs.report(Seq(outputs.maps(numbers(id)).at -> why)))
    case _ =>
  }

  private class Block(private var position: Long, until: Long) extends InputStream {
    override def read(into: Array[Byte], at: Int, most: Int): Int = if (position == until) -1 else {
      outputs.bytes.seek(position)
      val count = outputs.bytes.read(into, at, math.min(most.toLong, until - position).toInt)
      position += count
      count
    }

    override def read(): Int = if (position == until) -1 else {
      outputs.bytes.seek(position)
      position += 1
      outputs.bytes.read()
    }
  }
}
