package org.apache.spark.shuffle.keelring

import java.io.{ByteArrayInputStream, InputStream, SequenceInputStream}
import java.nio.ByteBuffer

import scala.collection.mutable.ArrayBuffer
import scala.concurrent.{Await, Future}
import scala.concurrent.duration.Duration
import scala.jdk.CollectionConverters._

import org.apache.spark.{FetchFailed, TaskContext}
import org.apache.spark.network.buffer.{ManagedBuffer, NioManagedBuffer}
import org.apache.spark.shuffle._
import org.apache.spark.storage.{BlockId, BlockManagerId, ShuffleBlockBatchId, ShuffleBlockId}

/**
 * The blocks that one reduce task reads from the pool. One call reads the offsets of all blocks. The
 * blocks then count as one run of bytes, which is read in windows, a few ahead of the task.
 *
 * @param outputs for each map output, its blocks in order, each with a rough size and the map's index
 * @param giveUp tells the driver of a parcel on each server that has failed this task
 */
private class PoolBlocks(
    pool: Pool,
    shuffle: BaseShuffleHandle[_, _, _],
    outputs: Seq[(BlockManagerId, collection.Seq[(BlockId, Long, Int)])],
    metrics: ShuffleReadMetricsReporter,
    giveUp: Array[BlockManagerId] => Unit) {
  import PoolBlocks._

  private val maps = outputs.map { case (at, blocks) =>
    val Seq(first, last) = Seq(blocks.head, blocks.last).map(_._1.asInstanceOf[ShuffleBlockId])
    new MapOutput(at, first.mapId, first.reduceId, last.reduceId + 1)
  }
  private val byId = maps.iterator.map(map => map.id -> map).toMap

  for (some <- maps.grouped(WindowExtents)) {
    val indexLength = 8L * (shuffle.dependency.partitioner.numPartitions + 1)
    val entries = some.map(map => Extent(map.at, 8L * map.first - indexLength, 8L * map.offsets.length))
    val offsets = ByteBuffer.wrap(await(pool.read(entries))).asLongBuffer
    some.foreach(map => offsets.get(map.offsets))
    for (map <- some.find(!_.isPlausible)) throw report(Seq(map.at -> "an output's offsets are damaged"))
  }

  /** Where each window begins in the run, and the extents that fill the window. */
  private val (starts, windows) = (ArrayBuffer(0L), ArrayBuffer(ArrayBuffer.empty[Extent]))
  maps.foldLeft(0L) { (start, map) =>
    map.shift = start - map.offsets.head
    var offset = map.offsets.head
    while (offset < map.offsets.last) {
      if (offset + map.shift == starts.last + WindowBytes || windows.last.size == WindowExtents) {
        starts += offset + map.shift
        windows += ArrayBuffer.empty
      }
      val end = map.offsets.last.min(starts.last + WindowBytes - map.shift)
      windows.last += Extent(map.at, offset, end - offset)
      offset = end
    }
    offset + map.shift
  }

  private var reads = Map.empty[Int, Future[Array[Byte]]]
  fetch(0)

  /** The block, if it is in the pool. Its bytes are read only as its stream needs them. */
  def buffer(block: BlockId): Option[ManagedBuffer] = {
    val (id, first, end) = (block: @unchecked) match {
      case ShuffleBlockId(_, id, partition) => (id, partition, partition + 1)
      case ShuffleBlockBatchId(_, id, first, end) => (id, first, end)
    }
    for (map <- byId.get(id)) yield new NioManagedBuffer(ByteBuffer.allocate(0)) {
      override def size(): Long = map.position(end) - map.position(first)
      override def createInputStream(): InputStream = stream(map.position(first), map.position(end))
    }
  }

  /**
   * If Spark's reader could not decode one of these blocks, it has blamed this executor, and would read the
   * same bytes again. This blames the block's server instead, whose outputs are given up as an executor's would be.
   */
  def takeBlame(context: TaskContext): Unit = context.fetchFailed.map(_.toTaskFailedReason).foreach {
    case FetchFailed(_, shuffle.shuffleId, id, _, _, why) if byId.contains(id) =>
      context.setFetchFailed(report(Seq(byId(id).at -> why)))
    case _ =>
  }

  private def stream(from: Long, until: Long): InputStream = {
    def windowAt(position: Long) = starts.search(position + 1).insertionPoint - 1
    val pieces = (windowAt(from) to windowAt(until - 1)).iterator.map { window =>
      fetch(window)
      val (bytes, start) = (await(reads(window)), starts(window))
      if (window == windows.size - 1 && until == start + bytes.length) reads = Map.empty
      val skipped = (from - start).max(0)
      new ByteArrayInputStream(bytes, skipped.toInt, ((until - start).min(bytes.length) - skipped).toInt)
    }
    new SequenceInputStream(pieces.asJavaEnumeration)
  }

  /** Keeps or begins the reads of this window and those ahead, and forgets the others. */
  private def fetch(window: Int): Unit = {
    val wanted = (window to window + WindowsAhead).filter(_ < windows.size)
    reads = wanted.map(at => at -> reads.getOrElse(at, pool.read(windows(at).toVector))).toMap
  }

  private def await(read: Future[Array[Byte]]): Array[Byte] = {
    val began = System.nanoTime
    try Await.result(read, Duration.Inf)
    catch { case Lost(failed) => throw report(failed) }
    finally metrics.incFetchWaitTime((System.nanoTime - began + 500000) / 1000000)
  }

  /**
   * Has the driver give up every server that fails this task, and gives the exception that makes
   * Spark repeat map tasks. The exception names no server. Spark would give that server up once
   * more, with the outputs that have been made again by the time that this task has ended.
   */
  private def report(failed: Seq[(BlockManagerId, String)]): FetchFailedException = {
    val known = failed.map(_._1.executorId).toSet
    val others = maps.filterNot(map => known(map.at.executorId)).take(WindowExtents)
    val lost = try {
      Await.result(pool.read(others.map(map => Extent(map.at, 0, 1))), Duration.Inf)
      failed
    } catch { case Lost(more) => failed ++ more }
    giveUp(lost.map(_._1).toArray)
    val reasons = lost.map { case (at, why) => s"${at.host}: $why" }
    new MetadataFetchFailedException(shuffle.shuffleId, maps.head.first, reasons.mkString("; "))
  }
}

private object PoolBlocks {
  private val WindowBytes = 4L << 20
  private val WindowsAhead = 3
  private val WindowExtents = 4096

  /** No server has room for a larger output. */
  private val OutputBytesMax = 1L << 42

  /** The partitions from `first` until `end` of one map task's output. */
  private class MapOutput(val at: BlockManagerId, val id: Long, val first: Int, end: Int) {
    val offsets = new Array[Long](end - first + 1)

    /** What turns an offset in the parcel into a position in the run. */
    var shift = 0L

    def isPlausible: Boolean =
      offsets.head >= 0 && offsets.last <= OutputBytesMax && (1 until offsets.length).forall(at => offsets(at - 1) <= offsets(at))

    def position(partition: Int): Long = offsets(partition - first) + shift
  }
}
