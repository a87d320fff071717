package org.apache.spark.shuffle.keelring

import java.io.{ByteArrayOutputStream, File}
import java.nio.ByteBuffer
import java.util.{Base64, UUID}
import java.util.concurrent.TimeUnit.SECONDS

import scala.collection.concurrent.TrieMap
import scala.concurrent.Future
import scala.concurrent.duration.DurationLong
import scala.util.{Success, Try}
import scala.util.control.NonFatal

import org.apache.spark.SparkConf
import org.apache.spark.internal.{config, Logging}
import org.apache.spark.storage.BlockManagerId
import org.apache.spark.util.ThreadUtils

/** The functions of src/lib.rs. */
private class Native {
  @native def open(poolFile: String, keepMs: Long, readMs: Long, writeMs: Long, copies: Int): Long
  @native def join(id: Long, group: String, client: String): Unit
  @native def expectRoom(id: Long): Unit
  @native def refusal(id: Long): Int
  @native def forgetRefusal(id: Long): Unit
  @native def isShort(id: Long): Boolean
  @native def putFile(id: Long, shuffle: Int, task: Long, path: String, index: Array[Byte]): Array[Byte]
  @native def putBuffer(id: Long, shuffle: Int, task: Long, buffer: ByteBuffer, length: Int): Array[Byte]
  @native def append(id: Long, task: Long, buffer: ByteBuffer, length: Int): Boolean
  @native def seal(id: Long, shuffle: Int, task: Long): Array[Byte]
  @native def abandon(id: Long, task: Long): Unit
  @native def read(id: Long, parcels: Array[Byte], ranges: Array[Long], into: ByteBuffer, errors: Array[String]): Boolean
  @native def free(id: Long, parcels: Array[Byte]): Unit
  @native def sweep(id: Long, dropped: Array[Long]): Unit
  @native def answering(id: Long): Array[Int]
  @native def answeringDespiteFailure(id: Long): Array[Int]
  @native def closeGroup(id: Long): Unit
  @native def close(id: Long): Unit
}

private object Native extends Native

/**
 * Spark knows a map output by the executor that has it. An output in the pool has an invented
 * executor for its server, so that a lost server's outputs can be given up together. So has the [[Overflow]].
 */
private object Location {
  private val Prefix = "keelring-server-"
  private val OverflowName = "keelring-overflow"

  /** An output without rows needs no parcel, and nothing can lose it. */
  val Empty: BlockManagerId = BlockManagerId(Prefix + "none", Prefix + "none", 1)

  /** The native library gives a parcel's reference, and then its server. */
  def apply(reply: Array[Byte]): BlockManagerId = {
    val name = Prefix + ByteBuffer.wrap(reply).getInt(reply.length - 4)
    BlockManagerId(name, name, 1, Some(Base64.getEncoder.encodeToString(reply.dropRight(4))))
  }

  def executors(servers: Set[Int]): Seq[String] = servers.toSeq.sorted.map(Prefix + _)

  def isInPool(at: BlockManagerId): Boolean = at.executorId.startsWith(Prefix)

  def inOverflow(file: String): BlockManagerId = BlockManagerId(OverflowName, OverflowName, 1, Some(file))

  def isInOverflow(at: BlockManagerId): Boolean = at.executorId == OverflowName

  def isInvented(at: BlockManagerId): Boolean = isInPool(at) || isInOverflow(at)

  def parcels(places: Iterator[BlockManagerId]): Array[Byte] = {
    val all = new ByteArrayOutputStream
    for (at <- places; text <- at.topologyInfo) all.writeBytes(Base64.getDecoder.decode(text))
    all.toByteArray
  }
}

/** Some bytes of a parcel. A negative offset counts from the parcel's end. */
private case class Extent(at: BlockManagerId, offset: Long, length: Long)

/** A read has failed. There is one parcel and its reason for each server that failed. */
private case class Lost(parcels: Seq[(BlockManagerId, String)]) extends Exception

/**
 * One JVM's connection to the pool, and its membership of the application's group.
 *
 * @param hadoopSettings gives the job's settings, for the overflow
 * @param makeRoom says whether the driver's [[Collector]] has pages on their way back
 */
private class Pool(conf: SparkConf, hadoopSettings: () => Map[String, String], makeRoom: () => Boolean = () => false) extends Logging {
  private def millis(key: String, default: String) = {
    val value = conf.getTimeAsMs(key, default)
    require(value > 0, s"$key must be a positive time, such as $default")
    value
  }

  // Two copies spare every finished map task the loss of a server. One is the default, since two take twice
  // the memory and the writes. Choose two for long map stages. See journal/500-parts-keep-their-names.md.
  private val copies = conf.get("spark.keelring.copies", "1").trim
  require(copies == "1" || copies == "2", "spark.keelring.copies must be 1 or 2")

  private val keepMs = millis("spark.keelring.keepTime", "60s")
  private val readMs = millis("spark.keelring.readTimeout", "15s")
  private val writeMs = millis("spark.keelring.writeTimeout", "15s")

  /** Tells this Spark context from the JVM's earlier ones. */
  val context: UUID = UUID.randomUUID

  private val names = new Names(conf)
  val overflow: Option[Overflow] = Overflow.of(conf, names, hadoopSettings, readMs, writeMs)

  /** A JVM that cannot load the library is like one that reaches no server. */
  private val session: Either[String, Long] =
    Library.load(conf).toLeft(Native.open(conf.get(Pool.FileKey), keepMs, readMs, writeMs, copies.toInt))
  private def id: Long = session.fold(why => throw new IllegalStateException(why), identity)

  private val timer = ThreadUtils.newDaemonSingleThreadScheduledExecutor("keelring-timer")
  private val lastWarned = TrieMap.empty[String, Long]

  private def join(): Unit = {
    while (names.get.isEmpty && !timer.isShutdown) Thread.sleep(10)
    for ((group, client) <- names.get if !timer.isShutdown) attempt("join the pool")(Native.join(id, group, client))
  }

  private val firstJoin = timer.submit((() => join()): Runnable)
  regularly(join())

  /** Runs `work` in the background every few seconds. */
  def regularly(work: => Unit): Unit = timer.scheduleWithFixedDelay(() => work, 2, 2, SECONDS)

  /** False if the pool is known to take no output now. */
  def mayHaveRoom: Boolean = !firstJoin.isDone || withRoom(Native.expectRoom(id)).nonEmpty

  /** [[Why]] the pool has last refused an output. */
  def refusal: String = Try(Seq(Why.Unavailable, Why.PoolFull, Why.AtLimit)(Native.refusal(id))).getOrElse(Why.Unavailable)

  /** Whether most of the pool is in use. */
  def isShort: Boolean = Try(Native.isShort(id)).getOrElse(false)

  /** Stores a map task's file, and then its index. */
  def put(shuffle: Int, task: Long, file: File, index: Index): Option[BlockManagerId] = {
    val bytes = new ByteArrayOutputStream
    index.writeTo(bytes)
    withRoom(Location(Native.putFile(id, shuffle, task, file.getPath, bytes.toByteArray)))
  }

  /** Stores a whole output, which ends at the buffer's position. */
  def put(shuffle: Int, task: Long, buffer: ByteBuffer): Option[BlockManagerId] =
    withRoom(Location(Native.putBuffer(id, shuffle, task, buffer, buffer.position())))

  /** Sends more of an output. The task must then [[seal]] or [[abandon]] it. */
  def append(task: Long, buffer: ByteBuffer): Future[Pool.Answer] = Future(appendNow(task, buffer))(Pool.threads)

  def appendNow(task: Long, buffer: ByteBuffer): Pool.Answer =
    withRoom(Native.append(id, task, buffer, buffer.position()), identity[Boolean])
      .fold[Pool.Answer](Pool.Failed)(if (_) Pool.Taken else Pool.Full)

  def seal(shuffle: Int, task: Long): Option[BlockManagerId] = attempt(Pool.TakeOutput)(Location(Native.seal(id, shuffle, task)))

  def abandon(task: Long): Unit = attempt("free a task's pages")(Native.abandon(id, task))

  /** Repeats a call that finds no room, while finished shuffles are giving theirs back. Later ones do not prolong the wait. */
  private def withRoom[T](call: => T, hasFitted: T => Boolean = (_: T) => true): Option[T] = {
    firstJoin.get()
    attempt(Pool.TakeOutput) {
      var outcome = Try(call)
      // This begins after the driver's first answer, which may follow a collection.
      lazy val deadline = Collector.RoomDelay.nanos.fromNow
      while (!outcome.toOption.exists(hasFitted) && refusal != Why.Unavailable && makeRoom() && deadline.hasTimeLeft()) {
        Thread.sleep(100)
        Native.forgetRefusal(id)
        outcome = Try(call)
      }
      outcome.get
    }
  }

  /** Reads the extents into a direct buffer, end to end, or fails with [[Lost]]. All are in the pool, or all in the overflow. */
  def read(extents: collection.IndexedSeq[Extent], into: ByteBuffer): Future[Unit] =
    if (extents.headOption.exists(it => Location.isInOverflow(it.at))) overflow.get.read(extents, into) else readParcels(extents, into)

  private def readParcels(extents: collection.IndexedSeq[Extent], into: ByteBuffer): Future[Unit] = Future {
    firstJoin.get()
    for (why <- session.left) throw Lost(extents.groupBy(_.at.executorId).values.map(_.head.at -> why).toList)
    val (errors, ranges) = (new Array[String](extents.size), new Array[Long](2 * extents.size))
    for (at <- extents.indices) {
      ranges(2 * at) = extents(at).offset
      ranges(2 * at + 1) = extents(at).length
    }
    if (!Native.read(id, Location.parcels(extents.iterator.map(_.at)), ranges, into, errors)) {
      throw Lost(extents.toVector.map(_.at).zip(errors).filter(_._2 != null))
    }
  }(Pool.threads)

  /** Reads a byte of each parcel, and gives a parcel and a reason for each server that fails. */
  def probe(places: Seq[BlockManagerId]): Future[Seq[(BlockManagerId, String)]] = {
    def failures(some: Seq[BlockManagerId]) =
      read(some.toVector.map(Extent(_, 0, 1)), ByteBuffer.allocateDirect(1 + some.size)).transform { outcome =>
        Success(outcome.failed.toOption.toSeq.collect { case Lost(parcels) => parcels }.flatten)
      }(ThreadUtils.sameThread)
    val (files, parcels) = places.partition(Location.isInOverflow)
    failures(parcels).zipWith(failures(files.take(1)))(_ ++ _)(ThreadUtils.sameThread)
  }

  /** Frees parcels in the background. Each server has its own call, so a silent one delays no other. */
  def free(places: Seq[BlockManagerId]): Unit = for (some <- places.groupBy(_.executorId).values) {
    Pool.threads.execute(() => attempt("free a shuffle yet")(Native.free(id, Location.parcels(some.iterator))))
  }

  /** Frees each shuffle's parcels from the tasks before the given one, and says whether that worked. */
  def sweep(dropped: Map[Int, Long]): Boolean = {
    val pairs = dropped.toArray.flatMap { case (shuffle, task) => Array(shuffle.toLong, task) }
    attempt("free a shuffle yet")(Native.sweep(id, pairs)).nonEmpty
  }

  /** The servers that answer. */
  def answering: Set[Int] = session.fold(_ => Set.empty, Native.answering(_).toSet)

  /** The servers that answer, as long as one that has failed a read does not. */
  def answeringDespiteFailure: Option[Set[Int]] =
    session.fold(_ => Some(Set.empty), id => Option(Native.answeringDespiteFailure(id)).map(_.toSet))

  def closeGroup(): Unit = attempt("free all pages before the keep time")(Native.closeGroup(id))

  def close(): Unit = {
    timer.shutdown()
    session.foreach(Native.close)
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

  /** A file goes to the pool in pieces of this size, each of which first gets all its pages. */
  val PieceBytes: Int = 64 << 20

  /** What has become of an append. A full pool still has the earlier bytes. */
  sealed trait Answer
  case object Taken extends Answer
  case object Full extends Answer
  case object Failed extends Answer

  private val TakeOutput = "take a map output, which goes to a file"

  private val threads =
    scala.concurrent.ExecutionContext.fromExecutor(ThreadUtils.newDaemonCachedThreadPool("keelring"))

  /** Either class without the other would lose map outputs with executors, so all settings must be there. */
  def checkSettings(conf: SparkConf): Unit = {
    require(conf.contains(FileKey), s"Set $FileKey to the path of the pool file on every node")
    // All runs of a map task would have one id, so a reader could mix the outputs of two.
    require(!conf.get(config.SHUFFLE_USE_OLD_FETCH_PROTOCOL), s"Keelring needs ${config.SHUFFLE_USE_OLD_FETCH_PROTOCOL.key}=false")
    val classes = Seq(
      "spark.shuffle.manager" -> classOf[KeelringShuffleManager],
      "spark.shuffle.sort.io.plugin.class" -> classOf[KeelringShuffleDataIO])
    for ((key, wanted) <- classes) {
      require(conf.get(key, "") == wanted.getName, s"Keelring also needs $key=${wanted.getName}")
    }
  }
}
