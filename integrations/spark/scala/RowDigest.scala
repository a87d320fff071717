package org.apache.spark.shuffle.keelring

import java.nio.ByteBuffer

import scala.collection.mutable
import scala.util.control.NonFatal

import net.jpountz.xxhash.XXHashFactory

import org.apache.spark.{Partitioner, ShuffleDependency, SparkEnv}
import org.apache.spark.sql.catalyst.expressions.{UnsafeRow, XXH64}
import org.apache.spark.util.Utils

/** A sum over a map task's rows. Their order does not count, and each one's reduce partition does. */
private class RowDigest(shuffle: ShuffleDependency[_, _, _]) {
  import RowDigest._

  private val isSql = RowShuffle.isSql(shuffle)
  private lazy val serializer = shuffle.serializer.newInstance()

  /** What is combined before it is written need not be serializable, and then does not count. */
  private val opaque = mutable.Set.empty[Class[_]]

  /** Spark's partitioners go by the key alone. Another may draw lots or count its calls, so a copy of it is asked. */
  private val partitioner = Some(shuffle.partitioner).filterNot(_.getClass.getName.startsWith("org.apache.spark."))
    .map(Utils.clone[Partitioner](_, SparkEnv.get.closureSerializer.newInstance()))

  var sum = 0L

  def add(key: Any, value: Any): Unit = {
    val place = mix(hash(key, 0), if (partitioner.isEmpty) 0 else partitioner.get.getPartition(key))
    sum += mix(place, if (isSql) hashOfRow(value) else hash(value, 0))
  }

  private def hashOfRow(value: Any): Long = {
    val row = value.asInstanceOf[UnsafeRow]
    XXH64.hashUnsafeBytes(row.getBaseObject, row.getBaseOffset, row.getSizeInBytes, 0)
  }

  /** An object's own `hashCode` may be its address. */
  private def hash(value: Any, depth: Int): Long = value match {
    case null => Long.MinValue
    case number: Int => number
    case number: Long => number
    case number: Double => java.lang.Double.doubleToLongBits(number)
    case text: String => hashOfBytes(ByteBuffer.wrap(text.getBytes("UTF-8")))
    case bytes: Array[Byte] => hashOfBytes(ByteBuffer.wrap(bytes))
    case fields: Product if depth < DepthMax =>
      fields.productIterator.foldLeft(fields.productPrefix.hashCode.toLong)((all, one) => mix(all, hash(one, depth + 1)))
    case _ if opaque(value.getClass) => 0
    case _ =>
      try hashOfBytes(serializer.serialize(value))
      catch { case NonFatal(_) | _: StackOverflowError => opaque += value.getClass; 0 }
  }
}

private object RowDigest {
  /** A list is a product too, and may be too long for the stack. */
  private val DepthMax = 4
  private val xxHash = XXHashFactory.fastestJavaInstance().hash64()

  private def hashOfBytes(bytes: ByteBuffer): Long = xxHash.hash(bytes, 0)

  /** SplitMix64's step. */
  private def mix(first: Long, second: Long): Long = {
    var bits = (first + 1) * 0x9e3779b97f4a7c15L + second
    bits = (bits ^ bits >>> 30) * 0xbf58476d1ce4e5b9L
    bits = (bits ^ bits >>> 27) * 0x94d049bb133111ebL
    bits ^ bits >>> 31
  }
}
