package org.apache.spark.shuffle.keelring

import java.io.{DataInputStream, InputStream}

import org.apache.spark.sql.catalyst.expressions.UnsafeRow
import org.apache.spark.unsafe.Platform
import org.apache.spark.util.MutablePair

/** So many bytes of one map task's [[Frames]], whose rows are given with this key. */
private case class Section(map: Long, key: Int, length: Long, damaged: () => Throwable)

/** Counts a reader's rows. It is apart from the reader, so that whoever keeps it does not keep the reader's frames. */
private class RowCount {
  private var count = 0

  def add(): Unit = count += 1

  /** The rows since this was last asked. */
  def take(): Int = try count finally count = 0
}

/**
 * The rows of a run of sections. A row is not copied, and is valid until the next one is taken.
 *
 * @param progress hears before each frame, and at the end, whether the rows are over
 */
private class RowReader(in: InputStream, sections: Iterator[Section], fields: Int, count: RowCount, progress: Boolean => Unit)
    extends Iterator[Product2[Integer, UnsafeRow]] {
  private val frames = new Frames.Decoder(new DataInputStream(in))
  private val row = new UnsafeRow(fields)
  private val pair = new MutablePair[Integer, UnsafeRow](0, row)
  private var section: Section = _
  private var left = 0L
  private var at, end = 0

  override def hasNext: Boolean = at < end || nextFrame()

  override def next(): Product2[Integer, UnsafeRow] = {
    if (!hasNext) throw new NoSuchElementException("there are no more rows")
    val size = Platform.getInt(frames.rows, Platform.BYTE_ARRAY_OFFSET.toLong + at)
    row.pointTo(frames.rows, Platform.BYTE_ARRAY_OFFSET + 4L + at, size)
    at += 4 + size
    count.add()
    pair
  }

  private def nextFrame(): Boolean = {
    while (left == 0 && sections.hasNext) {
      section = sections.next()
      left = section.length
      pair._1 = section.key
    }
    progress(left == 0)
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
