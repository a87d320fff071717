package org.apache.spark.shuffle.keelring

import scala.util.Try

import org.apache.spark.{PartitionIdPassthrough, ShuffleDependency, SparkConf, TaskContext}
import org.apache.spark.internal.config
import org.apache.spark.shuffle.ShuffleReadMetricsReporter
import org.apache.spark.sql.execution.metric.SQLMetric

/** A shuffle of Spark SQL's rows, which has its own writer and reader. Its files are in Spark's own format. */
private class RowShuffle(val dependency: ShuffleDependency[_, _, _], val compresses: Boolean) {
  def fields: Int = RowShuffle.fieldCount.get.getInt(dependency.serializer)

  /** Adaptive execution plans by this figure, which Spark's serializer would have counted. */
  def dataSize: Option[SQLMetric] = Option(RowShuffle.dataSize.get.get(dependency.serializer).asInstanceOf[SQLMetric])

  def read(outputs: PoolOutputs, context: TaskContext, metrics: ShuffleReadMetricsReporter): Iterator[_] = {
    val sections = outputs.maps.indices.iterator.map { number =>
      val (map, length) = (outputs.maps(number), outputs.starts(number + 1) - outputs.starts(number))
      Section(map.id, 0, length, () => outputs.report(Seq(map.at -> "an output's rows are damaged")))
    }
    metrics.incRemoteBlocksFetched(outputs.maps.foldLeft(0L)(_ + _.blocks.size))
    metrics.incRemoteBytesRead(outputs.bytes.length)
    val (reading, count) = (new Reading(context), new RowCount)
    // If the reader is abandoned, this stays until the task ends. So it must not refer to the reader.
    reading.atEnd = () => {
      outputs.bytes.close()
      metrics.incRecordsRead(count.take())
      context.taskMetrics().mergeShuffleReadMetrics()
    }
    new RowReader(outputs.bytes, sections, fields, count, { isOver =>
      context.killTaskIfInterrupted()
      metrics.incRecordsRead(count.take())
      if (isOver) reading.end()
    })
  }
}

private object RowShuffle {
  private val Serializer = "org.apache.spark.sql.execution.UnsafeRowSerializer"

  /** A build of Spark whose serializer lacks these keeps its own writers. */
  private lazy val (fieldCount, dataSize) = (field("numFields"), field("dataSize"))

  private def field(name: String) = Try {
    val field = Class.forName(Serializer).getDeclaredField(name)
    field.setAccessible(true)
    field
  }

  def isSql(shuffle: ShuffleDependency[_, _, _]): Boolean = shuffle.serializer.getClass.getName == Serializer

  /** A job that has chosen another codec or cipher gets those, from Spark's own writers. */
  def of(shuffle: ShuffleDependency[_, _, _], conf: SparkConf): Option[RowShuffle] = {
    val compresses = conf.get(config.SHUFFLE_COMPRESS)
    val isOurs = isSql(shuffle) && fieldCount.isSuccess && dataSize.isSuccess &&
      shuffle.partitioner.isInstanceOf[PartitionIdPassthrough] &&
      shuffle.aggregator.isEmpty && shuffle.keyOrdering.isEmpty &&
      (!compresses || conf.get(config.IO_COMPRESSION_CODEC).equalsIgnoreCase("lz4")) &&
      conf.get(config.IO_CRYPTO_CIPHER_TRANSFORMATION) == Frames.Transformation
    if (isOurs) Some(new RowShuffle(shuffle, compresses)) else None
  }
}
