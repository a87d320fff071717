package org.apache.spark.shuffle.keelring

import java.io.OutputStream
import java.lang.reflect.Modifier
import java.util.UUID

import scala.util.control.NonFatal

import net.jpountz.xxhash.XXHashFactory

import org.apache.spark.{Partitioner, ShuffleDependency, SparkEnv}
import org.apache.spark.shuffle.ShuffleBlockResolver
import org.apache.spark.sql.catalyst.expressions.{UnsafeRow, XXH64}
import org.apache.spark.storage.ShuffleBlockId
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

  /** Spark's partitioners go by the key alone. Another may draw lots or count its calls, so a copy of it is asked. */
  private val partitioner = Some(shuffle.partitioner).filterNot(_.getClass.getName.startsWith("org.apache.spark."))
    .map(Utils.clone[Partitioner](_, SparkEnv.get.closureSerializer.newInstance()))

  var sum = 0L

  /** Whether the sum needs [[readBack]]. */
  var hasObjects = false
  private val giveUp = (_: Any) => { hasObjects = true; 0L }

  /** Rows that are combined before they are written may all refer to one large table. */
  private val lengthMax = if (shuffle.mapSideCombine) CombinedLengthMax else Long.MaxValue
  private var left = 0L

  private def fits(length: Int): Boolean = { left -= length; left >= 0 }

  def add(key: Any, value: Any): Unit = if (!hasObjects) {
    left = lengthMax
    val place = mix(hash(key, 0, giveUp), if (partitioner.isEmpty) 0 else partitioner.get.getPartition(key))
    sum += mix(place, if (isSql) hashOfRow(value) else hash(value, 0, giveUp))
  }

  /** Spark never serializes a copy. If that fails, this run counts as unlike any other. */
  def readBack(lengths: Array[Long]): Unit =
    try sumCopies(lengths)
    catch { case NonFatal(_) | _: StackOverflowError => sum = UUID.randomUUID.getLeastSignificantBits }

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
      val known = hash(copy, 0, _ => { isKnown = false; 0L })
      if (isKnown) known else serialized(copy)
    }
    sum = 0
    left = Long.MaxValue
    for (partition <- lengths.indices if lengths(partition) > 0) {
      val block = ShuffleBlockId(shuffle.shuffleId, map, partition)
      val bytes = files.getBlockData(block, None).createInputStream()
      Utils.tryWithResource(reader.deserializeStream(env.serializerManager.wrapStream(block, bytes))) { rows =>
        for ((key, value) <- rows.asKeyValueIterator) {
          sum += mix(mix(whole(key), partition), whole(value))
        }
      }
    }
  }

  private def hashOfRow(value: Any): Long = {
    val row = value.asInstanceOf[UnsafeRow]
    XXH64.hashUnsafeBytes(row.getBaseObject, row.getBaseOffset, row.getSizeInBytes, 0)
  }

  /** An object's own `hashCode` may be its address. */
  private def hash(value: Any, depth: Int, other: Any => Long): Long = value match {
    case null => Long.MinValue
    case number: Int => number
    case number: Long => number
    case number: Double => java.lang.Double.doubleToLongBits(number)
    case _: Boolean | _: Byte | _: Short | _: Char | _: Float | () => value.hashCode
    case text: String if fits(text.length) => hashOfBytes(text.getBytes("UTF-8"))
    case bytes: Array[Byte] if fits(bytes.length) => hashOfBytes(bytes)
    case _ if depth >= DepthMax => other(value)
    case items: Array[_] if fits(items.length) => inOrder(0, items.iterator, depth, other)
    case items: List[_] if fits(items.length) => inOrder(0, items.iterator, depth, other)
    case items: java.util.List[_] if isJavas(items) && fits(items.size) => inOrder(0, items.toArray.iterator, depth, other)
    case items: java.util.Set[_] if items.getClass.getName == "java.util.HashSet" && fits(items.size) => items.toArray.map(it => mix(0, hash(it, depth + 1, other))).sum
    case fields: Product if FieldCounts.get(fields.getClass) <= fields.productArity =>
      inOrder(fields.productPrefix.hashCode, fields.productIterator, depth, other)
    case _ => other(value)
  }

  private def inOrder(first: Long, items: Iterator[Any], depth: Int, other: Any => Long): Long =
    items.foldLeft(first)((all, one) => mix(all, hash(one, depth + 1, other)))
}

private object RowDigest {
  /** A chain may be too long for the stack. */
  private val DepthMax = 4
  private val CombinedLengthMax = 4096L
  private val xxHash = XXHashFactory.fastestJavaInstance().hash64()

  /** A case class may have more fields than it shows. Scala's own have none that count. */
  private val FieldCounts: ClassValue[Int] = new ClassValue[Int] {
    override def computeValue(kind: Class[_]): Int =
      if (kind == classOf[Object] || kind.getName.startsWith("scala.")) 0
      else kind.getDeclaredFields.count(field => !Modifier.isStatic(field.getModifiers)) + get(kind.getSuperclass)
  }

  private def isJavas(value: AnyRef): Boolean = value.getClass.getName.startsWith("java.util.")

  private def hashOfBytes(bytes: Array[Byte]): Long = xxHash.hash(bytes, 0, bytes.length, 0)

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
