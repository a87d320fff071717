package org.apache.spark.shuffle.keelring

import java.net.URI
import java.util.concurrent.{Callable, ExecutionException, TimeoutException}
import java.util.concurrent.TimeUnit.MILLISECONDS
import java.util.concurrent.atomic.AtomicLong

import scala.annotation.tailrec
import scala.util.Try

import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.FileSystem

import org.apache.spark.TaskContext
import org.apache.spark.util.{ThreadUtils, Utils}

/**
 * The [[Overflow]]'s one client of its store. It is not in Hadoop's cache, where the job would get it whatever
 * its own settings, and close it with `FileSystem.closeAll`. See journal/bug-spark-overflow-client.md.
 *
 * @param settings gives the job's settings for Hadoop, as they are now
 */
private class StoreClient(uri: URI, settings: () => Map[String, String]) {
  private val loaderAtStart = Utils.getContextOrSparkClassLoader
  private var made = Option.empty[(Map[String, String], FileSystem)]
  private var isClosed = false

  /** After a failure the settings are read again, since the job may have set its credentials meanwhile. */
  @volatile private var hasFailed = false

  /** This has the job's libraries. An executor gets those only after its start, so its tasks' loader counts. */
  def loader: ClassLoader = if (TaskContext.get() == null) loaderAtStart else Utils.getContextOrSparkClassLoader

  /**
   * Runs `work` on another thread, since a store's client may wait for many minutes, and ignore an interrupt.
   * After a `TimeoutException` the work may still go on, so it must touch nothing that the caller uses again.
   *
   * @param work has `timeoutMs`, and as much more for each call of its second argument
   */
  def use[T](timeoutMs: Long, loader: ClassLoader = this.loader)(work: (FileSystem, () => Unit) => T): T = {
    val steps = new AtomicLong(1)
    val running = StoreClient.threads.submit(new Callable[T] {
      override def call(): T = Utils.withContextClassLoader(loader)(work(files(loader), () => steps.incrementAndGet()))
    })
    // Short waits are added up, and no clock is read. So a pause of this process counts as one such wait at most.
    @tailrec
    def await(waitedMs: Long): T = {
      val leftMs = steps.get * timeoutMs - waitedMs
      if (leftMs <= 0 && !running.isDone) throw new TimeoutException(s"the store has not answered in $timeoutMs ms")
      val waitMs = leftMs.min(StoreClient.WaitMs)
      val outcome = try Some(running.get(waitMs, MILLISECONDS)) catch { case _: TimeoutException => None }
      if (outcome.isEmpty) await(waitedMs + waitMs) else outcome.get
    }
    try await(0)
    catch {
      case error: ExecutionException => hasFailed = true; throw error.getCause
      case error: TimeoutException => hasFailed = true; throw error
    } finally running.cancel(true)
  }

  /** This does not wait. */
  def close(): Unit = StoreClient.threads.execute { () =>
    synchronized {
      isClosed = true
      discard()
    }
  }

  private def files(loader: ClassLoader): FileSystem = synchronized {
    // The caller may have given up while another thread was making the client.
    if (Thread.interrupted()) throw new InterruptedException
    if (isClosed) throw new IllegalStateException("the application has ended")
    if (made.isEmpty || hasFailed) {
      val now = settings()
      hasFailed = false
      if (!made.exists(_._1 == now)) {
        discard()
        val hadoop = new Configuration
        hadoop.setClassLoader(loader)
        for ((key, value) <- now) hadoop.set(key, value)
        // `FileSystem.newInstance` would put the client into the cache too, under a key of its own.
        hadoop.setBoolean(s"fs.${uri.getScheme}.impl.disable.cache", true)
        made = Some(now -> FileSystem.get(uri, hadoop))
      }
    }
    made.get._2
  }

  private def discard(): Unit = {
    for ((_, files) <- made) Try(files.close())
    made = None
  }
}

private object StoreClient {
  private val WaitMs = 100L
  private val threads = ThreadUtils.newDaemonCachedThreadPool("keelring-store")
}
