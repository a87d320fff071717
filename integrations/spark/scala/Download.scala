package org.apache.spark.shuffle.keelring

import java.io.InputStream
import java.nio.ByteBuffer

import scala.collection.mutable
import scala.collection.mutable.ArrayBuffer
import scala.concurrent.Future

import org.apache.spark.TaskContext
import org.apache.spark.util.ThreadUtils

/**
 * Extents of parcels, end to end. They are read in windows of one buffer, a few ahead of the caller.
 *
 * Spark does not say when it abandons a reader, and one task may abandon thousands. So a download takes buffers
 * only at its first read, and its task's older downloads then give theirs back. They fetch again if they go on.
 *
 * @param await waits for a window, and turns its failure into the caller's exception
 */
private class Download(pool: Pool, extents: Iterator[Extent], await: Future[Unit] => Unit) extends InputStream {
  import Download._

  /** Where each window begins, and the extents that fill it. */
  private val starts = ArrayBuffer.empty[Long]
  private val windows = ArrayBuffer.empty[ArrayBuffer[Extent]]

  val length: Long = extents.foldLeft(0L) { (start, extent) =>
    var done = 0L
    while (done < extent.length) {
      if (starts.isEmpty || start + done == starts.last + Buffers.Bytes || windows.last.size == ExtentsMax) {
        starts += start + done
        windows += ArrayBuffer.empty[Extent]
      }
      val some = math.min(extent.length - done, starts.last + Buffers.Bytes - start - done)
      windows.last += Extent(extent.at, extent.offset + done, some)
      done += some
    }
    start + done
  }
  starts += length

  private val reads = mutable.Map.empty[Int, (ByteBuffer, Future[Unit])]
  private val task = TaskContext.get()
  private var hasBegun, isClosed = false
  private var position = 0L

  /** The window that was read last, and those of its bytes that follow `position`. */
  private var window = 0
  private var rest = Nothing

  def seek(to: Long): Unit = if (to != position) synchronized {
    position = to
    rest = Nothing
  }

  override def read(into: Array[Byte], at: Int, most: Int): Int = if (position == length) -1 else {
    var count = copy(into, at, most)
    while (count == 0 && most > 0) {
      load()
      count = copy(into, at, most)
    }
    position += count
    if (position == length) fetch(windows.size)
    count
  }

  override def read(): Int = {
    val one = new Array[Byte](1)
    if (read(one, 0, 1) < 0) -1 else one(0) & 255
  }

  override def close(): Unit = synchronized {
    fetch(windows.size)
    isClosed = true
  }

  /** Another thread of the task may take the buffer back, so it is touched only under the lock. */
  private def copy(into: Array[Byte], at: Int, most: Int): Int = synchronized {
    val count = math.min(most, rest.remaining)
    rest.get(into, at, count)
    count
  }

  private def load(): Unit = {
    if (!hasBegun) for (older <- holdersOf(task).dropRight(OthersSpared)) older.fetch(older.windows.size)
    hasBegun = true
    while (starts(window) > position) window -= 1
    while (starts(window + 1) <= position) window += 1
    // A thread may read on after its task. Spark would take an IOException for a damaged block, and blame this executor.
    val (buffer, read) = fetch(window).getOrElse(throw new IllegalStateException("the task has ended"))
    await(read)
    synchronized {
      if (reads.get(window).exists(_._2 eq read)) {
        rest = buffer.slice((position - starts(window)).toInt, (starts(window + 1) - position).toInt)
      }
    }
  }

  /** Keeps or begins the reads of this window and those ahead, and gives the buffers of the others back. */
  private def fetch(first: Int): Option[(ByteBuffer, Future[Unit])] = synchronized {
    val wanted = first until math.min(first + 1 + WindowsAhead, if (isClosed) 0 else windows.size)
    for (at <- reads.keys.toList if !wanted.contains(at); (buffer, read) <- reads.remove(at)) {
      read.onComplete(_ => Buffers.give(buffer))(ThreadUtils.sameThread)
    }
    for (at <- wanted if !reads.contains(at); buffer = Buffers.take()) {
      reads(at) = (buffer, pool.read(windows(at), buffer))
    }
    holders.synchronized {
      holders -= this
      if (reads.nonEmpty) holders += this
    }
    rest = Nothing
    reads.get(first)
  }
}

private object Download {
  val ExtentsMax = 4096
  private val WindowsAhead = 3
  val BytesAtOnce: Int = (1 + WindowsAhead) * Buffers.Bytes
  private val Nothing = ByteBuffer.allocate(0)

  /** So many of a task's other downloads keep their buffers when one begins, so that a join fetches nothing twice. */
  private val OthersSpared = 2

  /** The downloads that have buffers, in the order of their last fetches. */
  private val holders = mutable.LinkedHashSet.empty[Download]

  private def holdersOf(task: TaskContext) = holders.synchronized(holders.iterator.filter(_.task eq task).toList)
}
