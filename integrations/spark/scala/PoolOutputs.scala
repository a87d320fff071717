package org.apache.spark.shuffle.keelring

import java.io.DataInputStream
import java.nio.ByteBuffer

import scala.collection.mutable.ArrayBuffer
import scala.concurrent.{Await, Future}
import scala.concurrent.duration.Duration

import org.apache.spark.ShuffleDependency
import org.apache.spark.shuffle.{FetchFailedException, MetadataFetchFailedException, ShuffleReadMetricsReporter}
import org.apache.spark.storage.{BlockId, BlockManagerId, ShuffleBlockId}

/** The blocks that a reduce task needs of one map task's output, each with a rough size and the map's index. */
private class MapOutput(val at: BlockManagerId, val blocks: collection.Seq[(BlockId, Long, Int)]) {
  private def block(entry: (BlockId, Long, Int)) = entry._1.asInstanceOf[ShuffleBlockId]

  val index: Int = blocks.head._3
  val id: Long = block(blocks.head).mapId

  /** The blocks are of the partitions from `first` until `end`. */
  val first: Int = block(blocks.head).reduceId
  val end: Int = block(blocks.last).reduceId + 1

  def bands: Range = first / Index.BandPartitions to (end - 1) / Index.BandPartitions
}

private object MapOutput {
  private val GoldenRatio = 0.6180339887

  /**
   * Tasks that all began with the first output would crowd one server after another. So each partition has its
   * own place to begin, unless it asks for all its bytes at once anyway. The ratio spreads any evenly spaced partitions.
   */
  def staggered(maps: Array[MapOutput], partition: Int): Array[MapOutput] = {
    val bytes = maps.foldLeft(0L)((sum, map) => map.blocks.foldLeft(sum)(_ + _._2))
    val first = if (bytes > Download.BytesAtOnce) (partition * GoldenRatio % 1 * maps.length).toInt else 0
    maps.drop(first) ++ maps.take(first)
  }
}

/**
 * What one reduce task reads of one shuffle from the pool: the blocks of all `maps`, as one run of bytes.
 *
 * @param samples asks the driver for a parcel on each server that has outputs of any shuffle
 * @param giveUp tells the driver of a parcel on each server that has failed this task
 */
private class PoolOutputs(
    pool: Pool,
    shuffle: ShuffleDependency[_, _, _],
    val maps: Array[MapOutput],
    metrics: ShuffleReadMetricsReporter,
    samples: () => Array[BlockManagerId],
    giveUp: Array[BlockManagerId] => Unit) {
  private val partitions = shuffle.partitioner.numPartitions

  /** The bands of all outputs, and the place of each output's first band. */
  private val firstBands = maps.scanLeft(0)(_ + _.bands.size)
  private val bands = loadBands()

  /** Where each output's blocks begin in the run, and then the run's length. */
  val starts = new Array[Long](maps.length + 1)

  val bytes: Download = {
    val extents = new ArrayBuffer[Extent](maps.length)
    for (number <- maps.indices) {
      val (map, before) = (maps(number), extents.size)
      starts(number + 1) = starts(number)
      forExtents(number, map.first, map.end) { (offset, length) =>
        val last = if (extents.size > before) extents.last else null
        if (last == null || last.offset + last.length != offset) extents += Extent(map.at, offset, length)
        else extents(extents.size - 1) = last.copy(length = last.length + length)
        starts(number + 1) += length
      }
    }
    new Download(pool, extents.iterator, await)
  }

  /** Where a partition's block of one output begins in the run. */
  def position(number: Int, partition: Int): Long = {
    var position = starts(number)
    if (partition > maps(number).first) forExtents(number, maps(number).first, partition)((_, length) => position += length)
    position
  }

  /**
   * Has the driver give up every server that fails this task, and gives the exception that makes
   * Spark repeat map tasks. The exception names no server. Spark would give that server up once
   * more, with the outputs that have been made again by the time that this task has ended.
   */
  def report(failed: Seq[(BlockManagerId, String)]): FetchFailedException = {
    val known = failed.map(_._1.executorId).toSet
    // The stage may read other shuffles too, and only this executor can find out which servers it reaches.
    val others = (samples().iterator ++ maps.iterator.map(_.at)).filterNot(at => known(at.executorId)).take(Download.ExtentsMax)
    val lost = failed ++ Await.result(pool.probe(others.toVector), Duration.Inf)
    giveUp(lost.map(_._1).toArray)
    val reasons = lost.map { case (at, why) => s"${at.host}: $why" }
    new MetadataFetchFailedException(shuffle.shuffleId, maps.head.first, reasons.mkString("; "))
  }

  private def forExtents(number: Int, first: Int, end: Int)(use: (Long, Int) => Unit): Unit =
    for (band <- first / Index.BandPartitions to (end - 1) / Index.BandPartitions) {
      Index.forExtents(bands(firstBands(number) + band - first / Index.BandPartitions), band, partitions, first, end)(use)
    }

  /** The bands that are not in the cache take two reads, of their entries and of themselves. */
  private def loadBands(): Array[Array[Byte]] = {
    val (owners, keys) = (new Array[MapOutput](firstBands.last), new Array[BandCache.Key](firstBands.last))
    for (number <- maps.indices) {
      val map = maps(number)
      var at = firstBands(number)
      for (band <- map.bands) {
        owners(at) = map
        keys(at) = BandCache.Key(pool.context, map.at.topologyInfo.get, band)
        at += 1
      }
    }
    val found = BandCache.getAll(keys)
    val missing = found.indices.filter(found(_) == null)
    if (missing.isEmpty) return found
    def read(extents: Seq[Extent]) = {
      val in = new DataInputStream(new Download(pool, extents.iterator, await))
      try extents.toVector.map { extent =>
        val bytes = new Array[Byte](extent.length.toInt)
        in.readFully(bytes)
        bytes
      } finally in.close()
    }
    def damaged(at: Int) = report(Seq(owners(at).at -> "an output's index is damaged"))
    def fromEnd(at: Int) = Index.EntryBytes.toLong * (keys(at).band - Index.bandCount(partitions))
    val entries = missing.zip(read(missing.map(at => Extent(owners(at).at, fromEnd(at), Index.EntryBytes)))).map {
      case (at, bytes) => at -> Index.entry(ByteBuffer.wrap(bytes), owners(at).id, keys(at).band).getOrElse(throw damaged(at))
    }
    val loaded = read(entries.map { case (at, entry) => Extent(owners(at).at, entry.offset, entry.length) })
    for (((at, entry), band) <- entries.zip(loaded)) {
      if (Frames.crc(band, 0, band.length) != entry.crc) throw damaged(at)
      BandCache.put(keys(at), band)
      found(at) = band
    }
    found
  }

  private def await(read: Future[Unit]): Unit = {
    val began = System.nanoTime
    try Await.result(read, Duration.Inf)
    catch { case Lost(failed) => throw report(failed) }
    finally metrics.incFetchWaitTime((System.nanoTime - began + 500000) / 1000000)
  }
}
