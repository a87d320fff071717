package org.apache.spark.shuffle.keelring

import java.io.{File, IOException}
import java.nio.ByteBuffer
import java.nio.file.Files
import java.util.concurrent.TimeUnit.SECONDS
import java.util.concurrent.TimeoutException

import scala.concurrent.{ExecutionContext, Future}
import scala.util.Try
import scala.util.control.NonFatal

import org.apache.commons.io.IOUtils
import org.apache.hadoop.fs.{FileSystem, Path}

import org.apache.spark.{SparkConf, TaskContext}
import org.apache.spark.internal.Logging
import org.apache.spark.storage.BlockManagerId
import org.apache.spark.util.{ThreadUtils, Utils}

/**
 * A Hadoop path for the outputs that the pool does not take. Such an output is Spark's own file and its [[Index]], at
 * `GROUP/SHUFFLE/TASK`. Each attempt of a task has its own, which Spark hears of only once it is whole.
 * To Spark the path is one more server, so a failed read has all its outputs made again.
 * See journal/1144-overflow-to-a-hadoop-path.md.
 */
private class Overflow(base: Path, names: Names, client: StoreClient, readMs: Long, writeMs: Long) extends Logging {
  import Overflow._

  private lazy val root = new Path(base, names.get.get._1.replace('/', '-'))

  /** When a read last ran out of time. The reads that were waiting for a thread then fail with it. */
  @volatile private var silentAt = System.nanoTime

  /** A store's client may try for minutes before it fails, so after a failure tasks leave it alone for a while. */
  @volatile private var pausedUntil = System.nanoTime

  def put(shuffle: Int, task: Long, file: File, index: Index): Option[BlockManagerId] =
    if (System.nanoTime - pausedUntil < 0) None
    else try {
      val name = s"$shuffle/$task"
      val length = client.use(writeMs) { (files, allowMore) =>
        Utils.tryWithResource(files.create(new Path(root, name), true)) { out =>
          Utils.tryWithResource(Files.newInputStream(file.toPath)) { in =>
            while (IOUtils.copyLarge(in, out, 0, PieceBytes) > 0) allowMore()
          }
          index.writeTo(out)
          out.getPos
        }
      }
      Some(Location.inOverflow(s"$name:$length"))
    } catch {
      case error @ (NonFatal(_) | _: LinkageError) =>
        // A task that is killed is interrupted, which is no fault of the store's.
        TaskContext.get().killTaskIfInterrupted()
        pausedUntil = System.nanoTime + SECONDS.toNanos(PauseS)
        logWarning(s"Keelring cannot write to $base, so outputs stay on this executor for $PauseS s: $error")
        None
    }

  /** Reads the extents end to end, or fails with [[Lost]]. It ends only when nothing touches the buffer any more. */
  def read(extents: collection.IndexedSeq[Extent], into: ByteBuffer): Future[Unit] = {
    implicit val context: ExecutionContext = ThreadUtils.sameThread
    val places = extents.zip(extents.scanLeft(0)(_ + _.length.toInt))
    val (loader, began) = (client.loader, System.nanoTime)
    val reads = for ((at, some) <- places.groupBy(_._1.at).toList) yield Future {
      if (silentAt - began > 0) Some(at -> "the store does not answer")
      else try {
        val found = client.use(readMs, loader)(readFile(_, _, at, some.map(_._1).toList))
        for ((bytes, (_, position)) <- found.zip(some)) into.put(position, bytes)
        None
      } catch {
        case error @ (NonFatal(_) | _: LinkageError) =>
          if (error.isInstanceOf[TimeoutException]) silentAt = System.nanoTime
          Some(at -> error.toString)
      }
    }(readers)
    Future.sequence(reads).map(_.flatten.headOption.foreach(failure => throw Lost(Seq(failure))))
  }

  private def readFile(files: FileSystem, allowMore: () => Unit, at: BlockManagerId, extents: List[Extent]): List[Array[Byte]] = {
    val (name, length) = at.topologyInfo.get.split(':') match { case parts => (parts(0), parts(1).toLong) }
    // These spare an object store a request for the length, and the bytes after each extent.
    val opening = files.openFile(new Path(root, name))
    opening.opt("fs.option.openfile.length", length.toString)
    opening.opt("fs.option.openfile.read.policy", "random")
    opening.opt("fs.s3a.experimental.input.fadvise", "random")
    Utils.tryWithResource(opening.build().get()) { in =>
      for (extent <- extents) yield {
        val bytes = new Array[Byte](extent.length.toInt)
        in.readFully(if (extent.offset < 0) length + extent.offset else extent.offset, bytes)
        allowMore()
        bytes
      }
    }
  }

  /** Deletes in the background what the tasks before `next` have written. Spark may run a dropped shuffle again. */
  def drop(shuffle: Int, next: Long): Unit = deleter.execute { () =>
    Try(client.use(DeleteMs) { (files, allowMore) =>
      for (file <- files.listStatus(new Path(root, s"$shuffle")) if file.getPath.getName.toLong < next) {
        files.delete(file.getPath, false)
        allowMore()
      }
    })
  }

  def deleteAll(): Unit = if (names.get.nonEmpty) {
    val all = root
    try client.use(DeleteMs)((files, _) => if (!files.delete(all, true) && files.exists(all)) throw new IOException("it is still there"))
    catch { case error @ (NonFatal(_) | _: LinkageError | _: InterruptedException) => logWarning(s"Keelring cannot delete $all: $error") }
  }

  def close(): Unit = client.close()
}

private object Overflow {
  private val Key = "spark.keelring.overflow"
  private val PauseS = 60L
  private val DeleteMs = 20000L

  /** A write has one timeout to begin, and one more for each piece of this size. */
  private val PieceBytes = 16L << 20

  private val readers = ExecutionContext.fromExecutor(ThreadUtils.newDaemonCachedThreadPool("keelring-overflow", 32))
  private val deleter = ThreadUtils.newDaemonCachedThreadPool("keelring-deleter", 1)

  // With a path, an overflow pins no executor and outlives one. There is no default, since only the user knows a
  // store that all nodes reach. Set it with dynamic allocation, or on machines that may be taken away.
  def of(conf: SparkConf, names: Names, settings: () => Map[String, String], readMs: Long, writeMs: Long): Option[Overflow] = conf.getOption(Key).map { text =>
    val path = Try(new Path(text.trim)).filter(it => it.toUri.getScheme != null && it.isAbsolute)
    require(path.isSuccess, s"$Key must be a whole URI that every node can reach, such as s3a://bucket/shuffles")
    new Overflow(path.get, names, new StoreClient(path.get.toUri, settings), readMs, writeMs)
  }
}
