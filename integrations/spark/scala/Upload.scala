package org.apache.spark.shuffle.keelring

import java.io.{DataInputStream, InputStream, OutputStream, SequenceInputStream}
import java.nio.ByteBuffer

import scala.collection.mutable.ArrayBuffer
import scala.concurrent.{Await, Future}
import scala.concurrent.duration.Duration

import org.apache.spark.TaskKilledException
import org.apache.spark.storage.BlockManagerId
import org.apache.spark.util.{ByteBufferInputStream, ThreadUtils}

/**
 * A map task's output on its way into a parcel. One buffer travels while the task fills the next.
 * If the parcel's server runs full, the output moves to another, once.
 * When the pool has refused a buffer, the rest is kept here, and the task takes all its bytes back.
 *
 * @param mayUsePool hears whether the output is larger than a buffer
 */
private class Upload(pool: Pool, shuffle: Int, task: Long, mayUsePool: Boolean => Boolean) extends OutputStream {
  private var filling = Buffers.take()
  private var travelling = Option.empty[(ByteBuffer, Future[Pool.Answer])]
  private val kept = ArrayBuffer.empty[ByteBuffer]
  private var answer: Pool.Answer = Pool.Taken

  /** How many bytes have been written, and how many of them the pool has taken. */
  private var written, taken = 0L

  /** The parcel from which those bytes can come back, once their server is full. */
  private var sealedPart = Option.empty[BlockManagerId]
  private var download = Option.empty[Download]
  private var hasMoved = false

  private var filledFrom = System.nanoTime

  /** Whether the task waited for the last buffer for a good part of the time in which it had filled the next. */
  var isBehind = false

  /** How many bytes have been read back from the pool, to move them or for a file. */
  var takenBack = 0L

  def length: Long = written

  def isRefused: Boolean = answer != Pool.Taken

  override def write(bytes: Array[Byte], from: Int, count: Int): Unit = {
    var done = 0
    while (done < count) {
      if (!filling.hasRemaining) send()
      val some = math.min(count - done, filling.remaining)
      filling.put(bytes, from + done, some)
      done += some
    }
    written += count
  }

  override def write(byte: Int): Unit = write(Array(byte.toByte), 0, 1)

  /** Gives the output's place, unless the pool refuses it. */
  def seal(): Option[BlockManagerId] =
    if (written <= Buffers.Bytes) {
      if (mayUsePool(false)) pool.put(shuffle, task, filling) else None
    } else {
      send()
      settle()
      if (isRefused) None else Some(pool.seal(shuffle, task).getOrElse(throw Upload.lost))
    }

  /** Sends no more, as if the pool were full. */
  def stop(): Unit = {
    settle()
    if (!isRefused) answer = Pool.Full
  }

  /** All that was written, after a refusal. */
  def takeBack(): InputStream = {
    val all = new java.util.Vector[InputStream]
    if (taken > 0) all.add(readTaken())
    for (buffer <- kept :+ filling) all.add(new ByteBufferInputStream(buffer.duplicate().flip()))
    new SequenceInputStream(all.elements)
  }

  /** Gives back the buffers, and all pages but those of a finished output. */
  override def close(): Unit = if (filling != null) {
    val buffers = kept ++ travelling.map(_._1) :+ filling
    filling = null
    travelling.fold(Future.successful(answer))(_._2).onComplete { _ =>
      if (written > Buffers.Bytes) pool.abandon(task)
      buffers.foreach(Buffers.give)
    }(ThreadUtils.sameThread)
    freeSealedPart()
  }

  private def send(): Unit = {
    val (filledAt, busy) = (System.nanoTime, System.nanoTime - filledFrom)
    settle()
    filledFrom = System.nanoTime
    isBehind = filledFrom - filledAt > busy / 4
    if (taken == 0 && !mayUsePool(true)) answer = Pool.Failed
    val full = filling
    filling = Buffers.take()
    if (isRefused) kept += full else travelling = Some(full -> pool.append(task, full))
  }

  private def settle(): Unit = for ((buffer, appended) <- travelling) {
    answer = Await.result(appended, Duration.Inf)
    if (answer == Pool.Full && taken > 0 && !hasMoved && move()) answer = pool.appendNow(task, buffer)
    travelling = None
    if (isRefused) kept += buffer
    else {
      taken += buffer.position()
      Buffers.give(buffer)
    }
  }

  /** Copies the taken bytes to a new parcel. The old one keeps its server full meanwhile, so another is chosen. */
  private def move(): Boolean = {
    val (from, chunk, buffer) = (new DataInputStream(readTaken()), new Array[Byte](64 << 10), Buffers.take())
    // Only whole buffers are sent before the last.
    hasMoved = (0L until taken / Buffers.Bytes).forall { _ =>
      buffer.clear()
      while (buffer.hasRemaining) { from.readFully(chunk); buffer.put(chunk) }
      pool.appendNow(task, buffer) == Pool.Taken
    }
    Buffers.give(buffer)
    if (hasMoved) freeSealedPart() else pool.abandon(task)
    hasMoved
  }

  /** Only a parcel can be read, so the taken bytes are sealed first. */
  private def readTaken(): Download = {
    if (sealedPart.isEmpty && answer == Pool.Full) sealedPart = pool.seal(shuffle, task)
    def await(read: Future[Unit]) = try Await.result(read, Duration.Inf) catch { case _: Lost => throw Upload.lost }
    takenBack += taken
    download.foreach(_.close())
    download = Some(new Download(pool, Iterator(Extent(sealedPart.getOrElse(throw Upload.lost), 0, taken)), await))
    download.get
  }

  private def freeSealedPart(): Unit = {
    download.foreach(_.close())
    pool.free(sealedPart.toSeq)
    sealedPart = None
  }
}

private object Upload {
  /** Spark runs a killed task again, and does not count that as one of the task's few failures. */
  def lost = new TaskKilledException("Keelring has lost what this task had sent")

  def damaged = new TaskKilledException("Keelring has damaged what this task had sent")
}
