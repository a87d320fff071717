package org.apache.spark.shuffle.keelring

import java.util.UUID

import scala.collection.immutable.BitSet

import org.apache.spark.{MapOutputTrackerMaster, SparkConf, SparkContext, SparkEnv}
import org.apache.spark.rpc.{RpcCallContext, RpcEndpoint, RpcEnv}
import org.apache.spark.scheduler.{SparkListener, SparkListenerExecutorRemoved}
import org.apache.spark.shuffle.ShuffleDataIOUtils
import org.apache.spark.shuffle.api.ShuffleDriverComponents
import org.apache.spark.shuffle.sort.io.{LocalDiskShuffleDataIO, LocalDiskShuffleDriverComponents}
import org.apache.spark.storage.BlockManagerId

/** The value of `spark.shuffle.sort.io.plugin.class`. Executors write their files as usual. */
class KeelringShuffleDataIO(conf: SparkConf) extends LocalDiskShuffleDataIO(conf) {
  Pool.checkSettings(conf)

  override def driver(): ShuffleDriverComponents = new Driver(conf)
}

private object Driver {
  val Endpoint = "keelring"

  /** Spark passes what [[Driver.initializeApplication]] returns to the executors under this prefix. */
  def group(conf: SparkConf): String = conf.get(ShuffleDataIOUtils.SHUFFLE_SPARK_CONF_PREFIX + Endpoint)
}

/**
 * The driver's part: it holds the application's group, frees shuffles, and tells Spark what is lost.
 * If the driver dies, its executors exit, and the group ends after its keep time.
 */
private class Driver(conf: SparkConf) extends LocalDiskShuffleDriverComponents {
  private val env = SparkEnv.get
  private val tracker = env.mapOutputTracker.asInstanceOf[MapOutputTrackerMaster]
  private val group = s"spark-${UUID.randomUUID}"
  private val pool = new Pool(conf, group)
  @volatile private var dropped, swept = BitSet.empty

  override def supportsReliableStorage() = true

  override def initializeApplication(): java.util.Map[String, String] = {
    super.initializeApplication()
    env.rpcEnv.setupEndpoint(Driver.Endpoint, new LostServers(env.rpcEnv))
    // Spark has no record of the parcels of tasks that were killed or repeated. A sweep finds those,
    // and any that a silent server kept from being freed.
    pool.regularly {
      val shuffles = dropped
      if (shuffles != swept && pool.sweep(shuffles.toArray)) swept = shuffles
    }
    java.util.Map.of(Driver.Endpoint, group)
  }

  override def registerShuffle(shuffle: Int): Unit = lostFiles

  override def removeShuffle(shuffle: Int, blocking: Boolean): Unit = {
    val parcels = outputsInPool(shuffle)
    // Spark would otherwise look for a shuffle service on the invented hosts.
    tracker.shuffleStatuses.get(shuffle).foreach(_.removeOutputsByFilter(Location.isInPool))
    pool.free(parcels)
    synchronized(dropped += shuffle)
    super.removeShuffle(shuffle, blocking)
  }

  override def cleanupApplication(): Unit = {
    pool.closeGroup()
    pool.close()
  }

  private def outputsInPool(shuffle: Int): Seq[BlockManagerId] = tracker.shuffleStatuses.get(shuffle).toSeq
    .flatMap(_.withMapStatuses(_.filter(_ != null).map(_.location)))
    .filter(Location.isInPool)

  // Spark gives up a stage after four attempts, and learns of only one loss from each failed task.
  // So the next two members tell Spark of all the losses that are known.

  /** Spark believes that no output dies with an executor, but those that stayed on local disk do. */
  private lazy val lostFiles: Unit = if (!env.blockManager.externalShuffleServiceEnabled) {
    SparkContext.getActive.foreach(_.addSparkListener(new SparkListener {
      override def onExecutorRemoved(event: SparkListenerExecutorRemoved): Unit =
        tracker.removeOutputsOnExecutor(event.executorId)
    }))
  }

  /** A reader names a parcel of each server that failed it. A parcel that was replaced is old news. */
  private class LostServers(val rpcEnv: RpcEnv) extends RpcEndpoint {
    override def receiveAndReply(context: RpcCallContext): PartialFunction[Any, Unit] = {
      case (shuffle: Int, parcels: Array[BlockManagerId]) =>
        outputsInPool(shuffle).intersect(parcels).foreach(at => tracker.removeOutputsOnExecutor(at.executorId))
        context.reply(true)
    }
  }
}
