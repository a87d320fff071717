package org.apache.spark.shuffle.keelring

import java.io.File
import java.nio.ByteBuffer
import java.nio.file.{Files, StandardCopyOption}
import java.util.Base64
import java.util.concurrent.TimeUnit.SECONDS

import scala.collection.concurrent.TrieMap
import scala.concurrent.Future
import scala.util.Using
import scala.util.control.NonFatal

import org.apache.spark.SparkConf
import org.apache.spark.internal.Logging
import org.apache.spark.storage.BlockManagerId
import org.apache.spark.util.ThreadUtils

/** The functions of src/lib.rs. */
private class Native {
  @native def open(poolFile: String, group: String, keepMs: Long, readMs: Long, writeMs: Long): Long
  @native def join(id: Long): Unit
  @native def put(id: Long, shuffle: Int, task: Long, path: String, index: Array[Byte]): Array[Byte]
  @native def read(id: Long, parcels: Array[Byte], ranges: Array[Long], errors: Array[String]): Array[Byte]
  @native def free(id: Long, parcels: Array[Byte]): Unit
  @native def sweep(id: Long, dropped: Array[Long]): Unit
  @native def answering(id: Long): Array[Int]
  @native def answeringDespiteFailure(id: Long): Array[Int]
  @native def closeGroup(id: Long): Unit
  @native def close(id: Long): Unit
}

private object Native extends Native {
  private val name = s"/keelring/linux-${System.getProperty("os.arch")}/libkeelring_spark.so"
  private val copy = Files.createTempFile("keelring", ".so")
  try {
    val library = Option(getClass.getResourceAsStream(name))
      .getOrElse(throw new UnsatisfiedLinkError(s"The jar has no $name; build it on such a machine"))
    Using.resource(library)(Files.copy(_, copy, StandardCopyOption.REPLACE_EXISTING))
    System.load(copy.toString)
  } finally Files.delete(copy)
}

/**
 * Spark knows a map output by the executor that has it. An output in the pool has an invented
 * executor for its server, so that a lost server's outputs can be given up together.
 */
private object Location {
  private val Prefix = "keelring-server-"

  /** An output without rows needs no parcel, and nothing can lose it. */
  val Empty: BlockManagerId = BlockManagerId(Prefix + "none", Prefix + "none", 1)

  def apply(server: Int, parcel: Array[Byte]): BlockManagerId =
    BlockManagerId(Prefix + server, Prefix + server, 1, Some(Base64.getEncoder.encodeToString(parcel)))

  def executors(servers: Set[Int]): Seq[String] = servers.toSeq.sorted.map(Prefix + _)

  def isInPool(at: BlockManagerId): Boolean = at.executorId.startsWith(Prefix)

  def parcels(places: Iterable[BlockManagerId]): Array[Byte] =
    Array.concat(places.iterator.flatMap(_.topologyInfo).map(Base64.getDecoder.decode(_)).toSeq: _*)
}

/** Some bytes of a parcel. A negative offset counts from the parcel's end. */
private case class Extent(at: BlockManagerId, offset: Long, length: Long)

/** A read has failed. There is one parcel and its reason for each server that failed. */
private case class Lost(parcels: Seq[(BlockManagerId, String)]) extends Exception

/** One JVM's connection to the pool, and its membership of the application's group. */
private class Pool(conf: SparkConf, group: String) extends Logging {
  private def millis(key: String, default: String) = {
    val value = conf.getTimeAsMs(key, default)
    require(value > 0, s"$key must be a positive time, such as $default")
    value
  }

  private val id = Native.open(
    conf.get(Pool.FileKey),
    group,
    millis("spark.keelring.keepTime", "60s"),
    millis("spark.keelring.readTimeout", "15s"),
    millis("spark.keelring.writeTimeout", "15s"))
  private val timer = ThreadUtils.newDaemonSingleThreadScheduledExecutor("keelring-timer")
  private val lastWarned = TrieMap.empty[String, Long]

  private def join(): Unit = attempt("join the pool")(Native.join(id))
  private val firstJoin = timer.submit((() => join()): Runnable)
  regularly(join())

  /** Runs `work` in the background every few seconds. */
  def regularly(work: => Unit): Unit = timer.scheduleWithFixedDelay(() => work, 2, 2, SECONDS)

  /** Stores a map task's file, and then the offset of each partition and of the file's end. */
  def put(shuffle: Int, task: Long, file: File, lengths: Array[Long]): Option[BlockManagerId] = {
    val index = ByteBuffer.allocate(8 * (lengths.length + 1))
    index.asLongBuffer.put(lengths.scanLeft(0L)(_ + _))
    firstJoin.get()
    attempt("take a map output, which stays on local disk") {
      Native.put(id, shuffle, task, file.getPath, index.array)
    }.map(reply => Location(ByteBuffer.wrap(reply.takeRight(4)).getInt, reply.dropRight(4)))
  }

  /** Reads the extents into one array, end to end, or fails with [[Lost]]. */
  def read(extents: Seq[Extent]): Future[Array[Byte]] = Future {
    firstJoin.get()
    val errors = new Array[String](extents.size)
    val ranges = extents.flatMap(it => Seq(it.offset, it.length)).toArray
    Option(Native.read(id, Location.parcels(extents.map(_.at)), ranges, errors))
      .getOrElse(throw Lost(extents.map(_.at).zip(errors).filter(_._2 != null)))
  }(Pool.threads)

  /** Frees parcels in the background. Each server has its own call, so a silent one delays no other. */
  def free(places: Seq[BlockManagerId]): Unit = for (some <- places.groupBy(_.executorId).values) {
    Pool.threads.execute(() => attempt("free a shuffle yet")(Native.free(id, Location.parcels(some))))
  }

  /** Frees each shuffle's parcels from the tasks before the given one, and says whether that worked. */
  def sweep(dropped: Map[Int, Long]): Boolean = {
    val pairs = dropped.toArray.flatMap { case (shuffle, task) => Array(shuffle.toLong, task) }
    attempt("free a shuffle yet")(Native.sweep(id, pairs)).nonEmpty
  }

  /** The servers that answer. */
  def answering: Set[Int] = Native.answering(id).toSet

  /** The servers that answer, as long as one that has failed a read does not. */
  def answeringDespiteFailure: Option[Set[Int]] = Option(Native.answeringDespiteFailure(id)).map(_.toSet)

  def closeGroup(): Unit = attempt("free all pages before the keep time")(Native.closeGroup(id))

  def close(): Unit = {
    timer.shutdown()
    Native.close(id)
  }

  /** Spark carries on if the pool refuses. Each kind of refusal is logged at most once a minute. */
  private def attempt[T](what: String)(call: => T): Option[T] =
    try Some(call)
    catch {
      case NonFatal(error) =>
        val minute = System.nanoTime / SECONDS.toNanos(60)
        if (!lastWarned.put(what, minute).contains(minute)) logWarning(s"Keelring cannot $what: ${error.getMessage}")
        None
    }
}

private object Pool {
  val FileKey = "spark.keelring.pool"

  private val threads =
    scala.concurrent.ExecutionContext.fromExecutor(ThreadUtils.newDaemonCachedThreadPool("keelring"))

  /** Either class without the other would lose map outputs with executors, so all settings must be there. */
  def checkSettings(conf: SparkConf): Unit = {
    require(conf.contains(FileKey), s"Set $FileKey to the path of the pool file on every node")
    val classes = Seq(
      "spark.shuffle.manager" -> classOf[KeelringShuffleManager],
      "spark.shuffle.sort.io.plugin.class" -> classOf[KeelringShuffleDataIO])
    for ((key, wanted) <- classes) {
      require(conf.get(key, "") == wanted.getName, s"Keelring also needs $key=${wanted.getName}")
    }
  }
}
