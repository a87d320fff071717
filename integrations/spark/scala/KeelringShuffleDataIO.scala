package org.apache.spark.shuffle.keelring

import java.util.UUID

import scala.collection.immutable.BitSet

import org.apache.spark.{MapOutputTrackerMaster, SparkConf, SparkContext, SparkEnv}
import org.apache.spark.rpc.{RpcCallContext, RpcEndpoint, RpcEnv}
import org.apache.spark.shuffle.ShuffleDataIOUtils
import org.apache.spark.shuffle.api.ShuffleDriverComponents
import org.apache.spark.shuffle.sort.io.{LocalDiskShuffleDataIO, LocalDiskShuffleDriverComponents}
import org.apache.spark.storage.BlockManagerId
import org.apache.spark.util.RpcUtils

/** The value of `spark.shuffle.sort.io.plugin.class`. Executors write their files as usual. */
class KeelringShuffleDataIO(conf: SparkConf) extends LocalDiskShuffleDataIO(conf) {
  Pool.checkSettings(conf)

  override def driver(): ShuffleDriverComponents = new Driver(conf)
}

private object Driver {
  val Name = "keelring"

  /** Spark passes what [[Driver.initializeApplication]] returns to the executors under this prefix. */
  def group(conf: SparkConf): String = conf.get(ShuffleDataIOUtils.SHUFFLE_SPARK_CONF_PREFIX + Name)

  /** Only Spark's own classes may be in a message, since the driver's network threads load no others. */
  def tell(message: Any): Unit = {
    val env = SparkEnv.get
    RpcUtils.makeDriverRef(Name, env.conf, env.rpcEnv).askSync[Boolean](message)
  }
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

  /** The context is complete by the first shuffle. With a shuffle service, files outlive executors. */
  private lazy val localFiles =
    SparkContext.getActive.filterNot(_ => env.blockManager.externalShuffleServiceEnabled).map(new LocalFiles(_, tracker))

  override def supportsReliableStorage() = true

  override def initializeApplication(): java.util.Map[String, String] = {
    super.initializeApplication()
    env.rpcEnv.setupEndpoint(Driver.Name, new Endpoint(env.rpcEnv))
    // Spark has no record of the parcels of tasks that were killed or repeated. A sweep finds those,
    // and any that a silent server kept from being freed.
    pool.regularly {
      val shuffles = dropped
      if (shuffles != swept && pool.sweep(shuffles.toArray)) swept = shuffles
    }
    java.util.Map.of(Driver.Name, group)
  }

  override def registerShuffle(shuffle: Int): Unit = localFiles

  override def removeShuffle(shuffle: Int, blocking: Boolean): Unit = {
    val parcels = outputsInPool(shuffle)
    // Spark would otherwise look for a shuffle service on the invented hosts.
    tracker.shuffleStatuses.get(shuffle).foreach(_.removeOutputsByFilter(Location.isInPool))
    pool.free(parcels)
    synchronized(dropped += shuffle)
    localFiles.foreach(_.dropped(shuffle))
    super.removeShuffle(shuffle, blocking)
  }

  override def cleanupApplication(): Unit = {
    pool.closeGroup()
    pool.close()
  }

  private def outputsInPool(shuffle: Int): Seq[BlockManagerId] = tracker.shuffleStatuses.get(shuffle).toSeq
    .flatMap(_.withMapStatuses(_.filter(_ != null).map(_.location)))
    .filter(Location.isInPool)

  private class Endpoint(val rpcEnv: RpcEnv) extends RpcEndpoint {
    override def receiveAndReply(context: RpcCallContext): PartialFunction[Any, Unit] = {
      case (shuffle: Int, executor: BlockManagerId) =>
        if (!dropped(shuffle)) localFiles.foreach(_.written(shuffle, executor))
        context.reply(true)
      // A reader names a parcel of each server that failed it. Spark allows a stage only four attempts,
      // so all those servers are given up at once. A parcel that has been replaced is old news.
      case (shuffle: Int, parcels: Array[BlockManagerId]) =>
        outputsInPool(shuffle).intersect(parcels).foreach(at => tracker.removeOutputsOnExecutor(at.executorId))
        context.reply(true)
    }
  }
}
