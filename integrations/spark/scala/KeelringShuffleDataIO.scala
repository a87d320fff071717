package org.apache.spark.shuffle.keelring

import java.util.BitSet
import java.util.concurrent.CompletableFuture
import java.util.concurrent.TimeUnit.MILLISECONDS

import scala.collection.concurrent.TrieMap
import scala.concurrent.Future

import org.apache.spark.{MapOutputTrackerMaster, SparkConf, SparkContext, SparkEnv}
import org.apache.spark.internal.Logging
import org.apache.spark.rpc.{RpcCallContext, RpcEndpoint, RpcEnv}
import org.apache.spark.scheduler.KeelringTasks
import org.apache.spark.shuffle.api.ShuffleDriverComponents
import org.apache.spark.shuffle.sort.io.{LocalDiskShuffleDataIO, LocalDiskShuffleDriverComponents}
import org.apache.spark.storage.BlockManagerId
import org.apache.spark.util.ThreadUtils

/** The value of `spark.shuffle.sort.io.plugin.class`. Files are written as usual. */
class KeelringShuffleDataIO(conf: SparkConf) extends LocalDiskShuffleDataIO(conf) {
  Pool.checkSettings(conf)

  override def driver(): ShuffleDriverComponents = new Driver(conf)
}

private object Driver {
  val Name = "keelring"

  // These tag the executors' messages, which are tuples. The driver's network threads load only Spark's own classes.
  val MayUsePool = "may use pool"
  val MakeRoom = "make room"
  val NotInPool = "not in pool"
  val Samples = "samples"
  val ReadFailed = "read failed"
  val Silent = "silent"
  val Summed = "summed"
  val Reads = "reads"
  val Found = "found"
  val HadoopSettings = "hadoop settings"

  /** What the job's own reads and writes use. A program may change these at any time. */
  def hadoopSettings(sc: SparkContext): Map[String, String] = {
    val all = Map.newBuilder[String, String]
    sc.hadoopConfiguration.forEach(entry => all += entry.getKey -> entry.getValue)
    all.result()
  }

  /** How long a reader's failure waits while the driver tries the same servers. A dead one would take the whole read timeout. */
  private val SecondOpinionMs = 1000L

  /** The context that is making its plug-ins. Spark shows it only once it is complete. */
  private def startingContext: SparkContext = {
    val field = SparkContext.getClass.getDeclaredFields.find(_.getName.endsWith("contextBeingConstructed")).get
    field.setAccessible(true)
    field.get(SparkContext).asInstanceOf[Option[SparkContext]].get
  }
}

/**
 * The driver's part: it holds the application's group, frees shuffles, and tells Spark what is lost.
 * If the driver dies, its executors exit, and the group ends after its keep time.
 */
private class Driver(conf: SparkConf) extends LocalDiskShuffleDriverComponents with Logging {
  private val env = SparkEnv.get
  private val tracker = env.mapOutputTracker.asInstanceOf[MapOutputTrackerMaster]
  private val pool = new Pool(conf, () => Driver.hadoopSettings(sc))

  /**
   * For each dropped shuffle that is yet to be swept, the id of the first task after the drop.
   * Spark may run a dropped shuffle again under the same number, so later tasks' outputs are in use.
   */
  private val dropped = TrieMap.empty[Int, Long]

  /** The executors that have failed to read from a server which answers the driver. */
  private val cutOff = TrieMap.empty[String, Unit]

  // The context is complete only by the first shuffle, but a query may make a broadcast before that. So these listen from now on.
  private val sc: SparkContext = Driver.startingContext
  private val tasks = new KeelringTasks(sc)
  private val reruns = new Reruns(tracker, tasks)
  private lazy val placements = new Placements(sc)
  private lazy val collector = new Collector(sc, placements)
  @volatile private var hasShuffles = false

  /** With a shuffle service, files outlive executors. */
  private lazy val localFiles =
    if (env.blockManager.externalShuffleServiceEnabled) None else Some(new LocalFiles(sc, tracker, tasks))

  override def supportsReliableStorage() = true

  override def initializeApplication(): java.util.Map[String, String] = {
    env.rpcEnv.setupEndpoint(Driver.Name, new Endpoint(env.rpcEnv))
    preferNoHosts()
    pool.regularly {
      if (hasShuffles) reruns.tidy()
      if (dropped.nonEmpty) sweep()
      // Other applications cannot ask this one for room.
      if (hasShuffles && collector.isDue && pool.isShort) collector.makeRoom()
    }
    super.initializeApplication()
  }

  override def registerShuffle(shuffle: Int): Unit = { localFiles; collector; hasShuffles = true }

  override def removeShuffle(shuffle: Int, blocking: Boolean): Unit = {
    val next = tasks.nextId
    dropped(shuffle) = next
    reruns.drop(shuffle)
    val parcels = outputsInPool(shuffle)
    // Spark would otherwise look for a shuffle service on the invented hosts.
    tracker.shuffleStatuses.get(shuffle).foreach(_.removeOutputsByFilter(Location.isInvented))
    pool.free(parcels)
    if (placements.drop(shuffle)) pool.overflow.foreach(_.drop(shuffle, next))
    localFiles.foreach(_.dropped(shuffle))
    super.removeShuffle(shuffle, blocking)
  }

  override def cleanupApplication(): Unit = {
    pool.closeGroup()
    pool.close()
    Dependencies.clear()
    for (overflow <- pool.overflow) {
      if (hasShuffles) overflow.deleteAll()
      overflow.close()
    }
  }

  /**
   * A reduce task would prefer the invented hosts of its inputs, and wait for a core there. Spark has read
   * `spark.shuffle.reduceLocality.enabled` before it makes the plug-in, so this changes what it has read.
   */
  private def preferNoHosts(): Unit = {
    val field = classOf[MapOutputTrackerMaster].getDeclaredField("shuffleLocalityEnabled")
    field.setAccessible(true)
    field.setBoolean(tracker, false)
  }

  /**
   * Spark has no record of the parcels of tasks that were killed or repeated. A sweep finds those, and
   * any that a silent server kept from being freed. A task that still runs may seal one more.
   */
  private def sweep(): Unit = {
    val due = dropped.toMap
    val unfinished = for ((shuffle, task) <- tasks.runningMaps if due.get(shuffle).exists(task < _)) yield shuffle
    if (pool.sweep(due)) for ((shuffle, next) <- due -- unfinished) dropped.remove(shuffle, next)
  }

  private def outputsInPool(shuffle: Int): Seq[BlockManagerId] = tracker.shuffleStatuses.get(shuffle).toSeq
    .flatMap(_.withMapStatuses(_.filter(_ != null).map(_.location)))
    .filter(Location.isInPool)

  /** The task and the place of each parcel and each file in the overflow, of all shuffles. */
  private def allParcels: Seq[(Long, BlockManagerId)] = for {
    status <- tracker.shuffleStatuses.values.toList
    (task, at) <- status.withMapStatuses(_.filter(_ != null).map(it => it.mapId -> it.location)).toSeq
    if Location.isInvented(at) && at != Location.Empty
  } yield task -> at

  /** The oldest output on each server. */
  private def samples: Array[BlockManagerId] = allParcels.groupBy(_._2.executorId).values.map(_.minBy(_._1)._2).toArray

  /** In a large pool the driver has sessions with only some servers, and learns whether another answers by reading from it. */
  private def afterTrying(parcels: Seq[BlockManagerId])(work: => Unit): Unit = {
    val tried = new CompletableFuture[Unit]().completeOnTimeout((), Driver.SecondOpinionMs, MILLISECONDS)
    pool.probe(parcels).onComplete(_ => tried.complete(()))(ThreadUtils.sameThread)
    tried.thenRun(() => work)
  }

  /** What an executor's [[Pool.answeringDespiteFailure]] gave. */
  private type Reached = Option[Set[Int]]

  /** The servers that answer the driver, and not that executor. */
  private def missedBy(reached: Reached): Set[Int] = reached.fold(Set.empty[Int])(pool.answering -- _)

  private class Endpoint(val rpcEnv: RpcEnv) extends RpcEndpoint {
    private def answer(context: RpcCallContext, reply: Future[Any]): Unit =
      reply.onComplete(_.fold(context.sendFailure, context.reply))(ThreadUtils.sameThread)

    override def receiveAndReply(context: RpcCallContext): PartialFunction[Any, Unit] = {
      // Any executor may get any reduce task, so one that is cut off keeps all outputs in files.
      case (Driver.MayUsePool, shuffle: Int) =>
        cutOff --= cutOff.keys.filterNot(tasks.isAlive)
        context.reply(if (cutOff.nonEmpty) Some(Why.CutOff) else if (placements.maySendLarge(shuffle)) None else Some(Why.TooLarge))
      case Driver.MakeRoom => context.reply(collector.makeRoom())
      case (Driver.NotInPool, shuffle: Int, task: Long, at: BlockManagerId, why: String, takenBack: Long, isFutile: Boolean) =>
        if (!dropped.get(shuffle).exists(task < _)) {
          val isLocal = !Location.isInOverflow(at)
          if (isLocal) localFiles.foreach(_.written(shuffle, at))
          placements.notInPool(shuffle, task, isLocal, why, takenBack, isFutile)
        }
        context.reply(true)
      case (Driver.Summed, shuffle: Int, map: Int, output: Long, sum: Long, rows: Long, filled: BitSet) =>
        answer(context, reruns.judge(shuffle, Run(map, output, sum, rows, filled)))
      case (Driver.Reads, shuffle: Int, task: Long, maps: Range) => answer(context, reruns.grant(shuffle, task, maps))
      case (Driver.Found, shuffle: Int, outputs: Array[(Int, Option[Long])] @unchecked) => context.reply(reruns.agrees(shuffle, outputs))
      case Driver.HadoopSettings => context.reply(Driver.hadoopSettings(sc))
      case Driver.Samples => context.reply(samples)
      // A reader names a parcel of each server that failed it. Spark allows a stage only four attempts,
      // so all servers that the reader cannot use are given up at once. A replaced parcel is old news.
      case (Driver.ReadFailed, parcels: Array[BlockManagerId], executor: String, reached: Reached @unchecked) =>
        def lost = allParcels.map(_._2).intersect(parcels)
        afterTrying(lost) {
          val missed = Location.executors(missedBy(reached))
          if (missed.nonEmpty && cutOff.put(executor, ()).isEmpty) {
            logWarning(s"Executor $executor cannot reach ${missed.mkString(", ")}. Until it can, all outputs stay in files.")
          }
          tasks.betweenEvents {
            val servers = lost.map(_.executorId)
            if (servers.nonEmpty) Barriers.removeOutputsOn(tracker, (servers ++ missed).distinct)
          }.onComplete(_ => context.reply(true))(ThreadUtils.sameThread)
        }
      case (Driver.Silent, executor: String, reached: Reached @unchecked) =>
        if (missedBy(reached).isEmpty) cutOff -= executor
        context.reply(true)
    }
  }
}
