package org.apache.spark.shuffle.keelring

import java.io.OutputStream
import java.lang.reflect.Modifier
import java.util.{BitSet, UUID}

import scala.annotation.tailrec
import scala.util.control.NonFatal

import net.jpountz.xxhash.XXHashFactory

import org.apache.spark.{ShuffleDependency, SparkEnv}
import org.apache.spark.shuffle.ShuffleBlockResolver
import org.apache.spark.sql.catalyst.expressions.{UnsafeRow, XXH64}
import org.apache.spark.storage.ShuffleBlockId
import org.apache.spark.unsafe.Platform._
import org.apache.spark.util.Utils

/**
 * A sum over a map task's rows. Their order does not count, and each one's reduce partition does.
 *
 * Only a serializer can tell what a job's own object holds, and it may use the object up. So if the rows have such
 * objects, the sum is made of copies, which are read back from the task's file.
 */
private class RowDigest(shuffle: ShuffleDependency[_, _, _], map: Long, files: ShuffleBlockResolver) {
  import RowDigest._

  private val isSql = RowShuffle.isSql(shuffle)

  /** Spark's partitioners go by the key alone. Another may draw lots or count its calls, so only the file tells. */
  private val canAskPartitioner = shuffle.partitioner.getClass.getName.startsWith("org.apache.spark.")

  var sum, rowCount = 0L

  /** The partitions that have rows. */
  val filled = new BitSet

  def needsReadBack: Boolean = hasObjects || !canAskPartitioner

  private var hasObjects = false
  private val giveUp = (_: Any) => { hasObjects = true; 0L }
  private val hashOfLive = hash(_: Any, 0, giveUp)

  /** How many more items of this row may be looked at. A serializer writes a shared object once, and we would not. */
  private var left = 0L

  /** Rows that are combined before they are written may all refer to one large table. */
  private var isBeforeCombine = shuffle.mapSideCombine

  /** One array of any length costs less than writing it does. */
  private def fits(length: Int): Boolean = {
    val isShort = left >= (if (isBeforeCombine) length else 0)
    left -= length
    isShort
  }

  def add(key: Any, value: Any): Unit = if (!hasObjects) {
    left = if (isBeforeCombine) CombinedLengthMax else LengthMax
    // Equal keys can be placed differently, since an array's `hashCode` is its address.
    val partition = if (canAskPartitioner) shuffle.partitioner.getPartition(key) else 0
    count(key, partition, value, hashOfLive)
  }

  /** Spark never serializes a copy. If that fails, this run counts as unlike any other. */
  def readBack(lengths: Array[Long]): Unit =
    try sumCopies(lengths)
    catch {
      case NonFatal(_) | _: StackOverflowError =>
        sum = UUID.randomUUID.getLeastSignificantBits
        rowCount = sum
    }

  private def sumCopies(lengths: Array[Long]): Unit = {
    val (env, reader, writer) = (SparkEnv.get, shuffle.serializer.newInstance(), shuffle.serializer.newInstance())
    val serialized = (copy: Any) => {
      val out = new Hashing
      writer.serializeStream(out).writeObject(copy).close()
      out.state.getValue
    }
    // Objects may refer to each other, so a value that has any is serialized once, as a whole.
    def whole(copy: Any): Long = {
      var isKnown = true
      left = LengthMax
      val known = hash(copy, 0, _ => { isKnown = false; 0L })
      if (isKnown) known else serialized(copy)
    }
    sum = 0
    rowCount = 0
    filled.clear()
    isBeforeCombine = false
    for (partition <- lengths.indices if lengths(partition) > 0) {
      val block = ShuffleBlockId(shuffle.shuffleId, map, partition)
      val bytes = files.getBlockData(block, None).createInputStream()
      Utils.tryWithResource(reader.deserializeStream(env.serializerManager.wrapStream(block, bytes))) { rows =>
        for ((key, value) <- rows.asKeyValueIterator) count(key, partition, value, whole)
      }
    }
  }

  private def count(key: Any, partition: Int, value: Any, hashOf: Any => Long): Unit = {
    sum += hashOfRow(key, partition, value, hashOf)
    rowCount += 1
    filled.set(partition)
  }

  private def hashOfRow(key: Any, partition: Int, value: Any, hashOf: Any => Long): Long = value match {
    // SQL's key is only the partition.
    case row: UnsafeRow if isSql => mix(partition, hashOfMemory(row.getBaseObject, row.getBaseOffset, row.getSizeInBytes))
    case _ => mix(mix(hashOf(key), partition), hashOf(value))
  }

  /** An object's own `hashCode` may be its address. */
  private def hash(value: Any, depth: Int, other: Any => Long): Long =
    if (value == null) 0 else mix(Kinds.get(value.getClass), hashOfContents(value, depth, other))

  private def hashOfContents(value: Any, depth: Int, other: Any => Long): Long = value match {
    case number: Long => number
    case number: Double => java.lang.Double.doubleToLongBits(number)
    case _: Int | _: Boolean | _: Byte | _: Short | _: Char | _: Float | () => value.hashCode
    case text: String if fits(text.length) => hashOfText(text)
    case items: Array[Byte] if fits(items.length) => hashOfMemory(items, BYTE_ARRAY_OFFSET, items.length)
    case items: Array[Boolean] if fits(items.length) => hashOfMemory(items, BOOLEAN_ARRAY_OFFSET, items.length)
    case items: Array[Short] if fits(items.length) => hashOfMemory(items, SHORT_ARRAY_OFFSET, 2L * items.length)
    case items: Array[Char] if fits(items.length) => hashOfChars(items)
    case items: Array[Int] if fits(items.length) => hashOfMemory(items, INT_ARRAY_OFFSET, 4L * items.length)
    case items: Array[Float] if fits(items.length) => hashOfMemory(items, FLOAT_ARRAY_OFFSET, 4L * items.length)
    case items: Array[Long] if fits(items.length) => hashOfMemory(items, LONG_ARRAY_OFFSET, 8L * items.length)
    case items: Array[Double] if fits(items.length) => hashOfMemory(items, DOUBLE_ARRAY_OFFSET, 8L * items.length)
    case _ if depth >= DepthMax => other(value)
    case items: Array[AnyRef] if fits(items.length) => inOrder(items.iterator, depth, other)
    case items: List[_] if fits(items.length) => inOrder(items.iterator, depth, other)
    case items: java.util.List[_] if isJavasList(items.getClass) && fits(items.size) => inOrder(items.toArray.iterator, depth, other)
    case items: java.util.HashSet[_] if items.getClass == classOf[java.util.HashSet[_]] && fits(items.size) =>
      items.toArray.map(hash(_, depth + 1, other)).sum
    case fields: Product if FieldCounts.get(fields.getClass) <= fields.productArity => inOrder(fields.productIterator, depth, other)
    case _ => other(value)
  }

  private def inOrder(items: Iterator[Any], depth: Int, other: Any => Long): Long =
    items.foldLeft(0L)((all, one) => mix(all, hash(one, depth + 1, other)))
}

private object RowDigest {
  /** A chain may be too long for the stack. */
  private val DepthMax = 4
  private val LengthMax = 1L << 24
  private val CombinedLengthMax = 4096L
  private val SliceLength = 1 << 16

  /** A case class may have more fields than it shows. A specialized tuple's further ones are unused. */
  private val FieldCounts: ClassValue[Int] = new ClassValue[Int] {
    override def computeValue(kind: Class[_]): Int =
      if (kind == classOf[Object] || isTuple(kind)) 0
      else kind.getDeclaredFields.count(field => !Modifier.isStatic(field.getModifiers)) + get(kind.getSuperclass)
  }

  /** Values of two classes differ, unless a serializer may turn one class into the other, as in Spark's cache. */
  private val Kinds: ClassValue[Long] = new ClassValue[Long] {
    override def computeValue(kind: Class[_]): Long =
      hashOfText(if (isTuple(kind)) "a tuple" else if (isJavasList(kind)) "a list" else kind.getName)
  }

  private def isTuple(kind: Class[_]): Boolean = kind.getName.startsWith("scala.Tuple")

  private def isJavasList(kind: Class[_]): Boolean =
    kind.getName.startsWith("java.util.") && classOf[java.util.List[_]].isAssignableFrom(kind)

  /** An encoding would turn each half of a surrogate pair into a question mark. */
  private def hashOfText(text: String): Long = {
    var all = 0L
    var at = 0
    while (at < text.length) {
      val end = at + (text.length - at).min(SliceLength)
      all = mix(all, hashOfChars(text.substring(at, end).toCharArray))
      at = end
    }
    all
  }

  private def hashOfChars(chars: Array[Char]): Long = hashOfMemory(chars, SHORT_ARRAY_OFFSET, 2L * chars.length)

  @tailrec
  private def hashOfMemory(base: AnyRef, offset: Long, bytes: Long, seed: Long = 0): Long = {
    val first = XXH64.hashUnsafeBytes(base, offset, bytes.min(SliceLength).toInt, seed)
    if (bytes <= SliceLength) first else hashOfMemory(base, offset + SliceLength, bytes - SliceLength, first)
  }

  private class Hashing extends OutputStream {
    val state = XXHashFactory.fastestJavaInstance().newStreamingHash64(0)

    override def write(byte: Int): Unit = write(Array(byte.toByte))
    override def write(bytes: Array[Byte], offset: Int, length: Int): Unit = state.update(bytes, offset, length)
  }

  /** SplitMix64's step. */
  private def mix(first: Long, second: Long): Long = {
    var bits = (first + 1) * 0x9e3779b97f4a7c15L + second
    bits = (bits ^ bits >>> 30) * 0xbf58476d1ce4e5b9L
    bits = (bits ^ bits >>> 27) * 0x94d049bb133111ebL
    bits ^ bits >>> 31
  }
}
