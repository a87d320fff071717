package org.apache.spark.shuffle.keelring

import java.io.OutputStream
import java.nio.ByteBuffer
import java.util.Arrays

import scala.util.hashing.MurmurHash3

/**
 * The extents of each partition of one map task's output, which a parcel has after those extents.
 *
 * A reduce task needs few partitions of many outputs. So the index is cut into bands of partitions, and a
 * reader fetches only its own bands. A directory of the bands ends the parcel.
 *
 * {{{
 * a band:  where each partition's extents end, 4 bytes each; each extent's offset and length, 8 and 4 bytes
 * its entry in the directory:  its offset, 8 bytes; its length, its CRC, and a hash of these, 4 bytes each
 * }}}
 */
private class Index(map: Long, partitions: Int) {
  import Index._

  /** The partition and the length of each extent, in the order of the parcel. */
  private var owners, lengths = new Array[Int](64)
  private var count = 0

  /** The bytes of each partition. */
  val sizes = new Array[Long](partitions)

  /** Notes that the parcel's next bytes are this partition's. */
  def add(partition: Int, length: Long): Unit = {
    sizes(partition) += length
    var left = length
    while (left > 0) {
      if (count == 0 || owners(count - 1) != partition || lengths(count - 1) == Int.MaxValue) {
        if (count == owners.length) {
          owners = Arrays.copyOf(owners, 2 * count)
          lengths = Arrays.copyOf(lengths, 2 * count)
        }
        owners(count) = partition
        count += 1
      }
      val some = math.min(left, Int.MaxValue - lengths(count - 1)).toInt
      lengths(count - 1) += some
      left -= some
    }
  }

  /** Whether a task should add no more than it must. */
  def isFull: Boolean = count > ExtentsMax

  /** The partition and the length of each extent. */
  def extents: Iterator[(Int, Int)] = Iterator.range(0, count).map(at => (owners(at), lengths(at)))

  def writeTo(out: OutputStream): Unit = {
    // This is a counting sort. At first `next` has the place of each partition's first extent in its band.
    val next = new Array[Int](partitions)
    for (at <- 0 until count) next(owners(at)) += 1
    val bands = Array.tabulate(bandCount(partitions)) { band =>
      val members = band * BandPartitions until math.min(partitions, (band + 1) * BandPartitions)
      val bytes = ByteBuffer.allocate(members.foldLeft(0)(_ + 4 + ExtentBytes * next(_)))
      members.foldLeft(4 * members.size) { (start, partition) =>
        val end = start + ExtentBytes * next(partition)
        next(partition) = start
        bytes.putInt(end)
        end
      }
      bytes
    }
    var offset = 0L
    for (at <- 0 until count) {
      val partition = owners(at)
      bands(partition / BandPartitions).putLong(next(partition), offset).putInt(next(partition) + 8, lengths(at))
      next(partition) += ExtentBytes
      offset += lengths(at)
    }
    val directory = ByteBuffer.allocate(EntryBytes * bands.length)
    for (band <- bands.indices; bytes = bands(band).array) {
      out.write(bytes)
      val entry = Entry(offset, bytes.length, Frames.crc(bytes, 0, bytes.length))
      directory.putLong(offset).putInt(entry.length).putInt(entry.crc).putInt(entry.hash(map, band))
      offset += bytes.length
    }
    out.write(directory.array)
  }
}

private object Index {
  val BandPartitions = 128
  val EntryBytes = 20
  private val ExtentBytes = 12

  /** An extent takes up to 32 bytes of a heap that Spark does not count. So a task on each core takes an eighth of it. */
  private val ExtentsMax = (Runtime.getRuntime.maxMemory / Runtime.getRuntime.availableProcessors / 256).max(1L << 19).min(1L << 26)

  def bandCount(partitions: Int): Int = (partitions - 1) / BandPartitions + 1

  case class Entry(offset: Long, length: Int, crc: Int) {
    def hash(map: Long, band: Int): Int = MurmurHash3.arrayHash(Array(map, band.toLong, offset, length.toLong, crc.toLong))
  }

  /** Reads a band's entry in the directory, unless that is damaged. */
  def entry(from: ByteBuffer, map: Long, band: Int): Option[Entry] = {
    val entry = Entry(from.getLong(), from.getInt(), from.getInt())
    if (from.getInt() == entry.hash(map, band)) Some(entry) else None
  }

  /** Gives the offset and the length of each extent that one band has of the partitions from `first` until `end`. */
  def forExtents(bytes: Array[Byte], band: Int, partitions: Int, first: Int, end: Int)(use: (Long, Int) => Unit): Unit = {
    val (fields, base) = (ByteBuffer.wrap(bytes), band * BandPartitions)
    val members = math.min(partitions - base, BandPartitions)
    var at = if (first <= base) 4 * members else fields.getInt(4 * (first - base - 1))
    val until = fields.getInt(4 * (math.min(end - base, members) - 1))
    while (at < until) {
      use(fields.getLong(at), fields.getInt(at + 8))
      at += ExtentBytes
    }
  }
}
