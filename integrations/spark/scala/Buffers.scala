package org.apache.spark.shuffle.keelring

import java.nio.ByteBuffer
import java.util.concurrent.LinkedBlockingDeque

/**
 * The direct buffers from which the pool is written, and into which it is read. They are used again, since
 * a new one costs page faults. Only the garbage collector frees one, so no transfer can meet freed memory.
 */
private object Buffers {
  val Bytes: Int = 4 << 20

  private val idle = new LinkedBlockingDeque[ByteBuffer]((256 << 20) / Bytes)

  def take(): ByteBuffer = Option(idle.pollFirst()).getOrElse(ByteBuffer.allocateDirect(Bytes)).clear()

  def give(buffer: ByteBuffer): Unit = idle.offerFirst(buffer)
}
