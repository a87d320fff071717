package org.apache.spark.shuffle.keelring

import java.io.{DataInputStream, InputStream}

import org.apache.spark.sql.catalyst.expressions.UnsafeRow
import org.apache.spark.unsafe.Platform
import org.apache.spark.util.MutablePair

/** So many bytes of one map task's [[Frames]], whose rows are given with this key. */
private case class Section(map: Long, key: Int, length: Long, damaged: () => Throwable)

/**
 * The rows of a run of sections. A row is not copied, and is valid until the next one is taken.
 *
 * @param progress hears how many more rows were taken, and whether those were the last
 */
private class RowReader(in: InputStream, sections: Iterator[Section], fields: Int, progress: (Int, Boolean) => Unit)
    extends Iterator[Product2[Integer, UnsafeRow]] {
  private val frames = new Frames.Decoder(new DataInputStream(in))
  private val row = new UnsafeRow(fields)
  private val pair = new MutablePair[Integer, UnsafeRow](0, row)
  private var section: Section = _
  private var left = 0L
  private var at, end, count = 0

  override def hasNext: Boolean = at < end || nextFrame()

  override def next(): Product2[Integer, UnsafeRow] = {
    if (!hasNext) throw new NoSuchElementException("there are no more rows")
    val size = Platform.getInt(frames.rows, Platform.BYTE_ARRAY_OFFSET.toLong + at)
    row.pointTo(frames.rows, Platform.BYTE_ARRAY_OFFSET + 4L + at, size)
    at += 4 + size
    count += 1
    pair
  }

  /** The rows that were taken since this was last asked. */
  def takeCount(): Int = try count finally count = 0

  private def nextFrame(): Boolean = {
    while (left == 0 && sections.hasNext) {
      section = sections.next()
      left = section.length
      pair._1 = section.key
    }
    progress(takeCount(), left == 0)
    left > 0 && {
      val size = frames.read(section.map, left)
      if (size < 0) throw section.damaged()
      left -= size
      at = 0
      end = frames.raw
      true
    }
  }
}
