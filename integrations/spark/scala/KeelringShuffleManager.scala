package org.apache.spark.shuffle.keelring

import scala.concurrent.duration.Duration
import scala.util.Try

import org.apache.spark.{SparkConf, SparkEnv, TaskContext}
import org.apache.spark.network.buffer.ManagedBuffer
import org.apache.spark.scheduler.MapStatus
import org.apache.spark.shuffle._
import org.apache.spark.shuffle.sort.SortShuffleManager
import org.apache.spark.storage.{BlockId, BlockManagerId}
import org.apache.spark.util.{RpcUtils, ThreadUtils}

/**
 * The value of `spark.shuffle.manager`. Spark's own writers and reader do the work. A finished map
 * output moves from its file into a parcel, and stays in the file if the pool does not take it.
 */
class KeelringShuffleManager(conf: SparkConf, isDriver: Boolean) extends SortShuffleManager(conf) {
  Pool.checkSettings(conf)
  if (isDriver) Driver.nameGroup(conf)

  // An executor connects while it starts. The driver needs this connection only if it runs tasks.
  private var connection = Option.unless(isDriver)(connect())
  private def pool: Pool = synchronized {
    if (connection.isEmpty) connection = Some(connect())
    connection.get
  }

  private def connect(): Pool = {
    val pool = new Pool(conf, Driver.group(conf))
    // After a failed read, the driver must hear when this executor can use the pool again.
    pool.regularly(if (hasFailed) Try(tellSilent((Driver.Silent, SparkEnv.get.executorId, _))))
    pool
  }

  private lazy val driver = RpcUtils.makeDriverRef(Driver.Name, conf, SparkEnv.get.rpcEnv)
  private val telling = new Object
  @volatile private var hasFailed = false

  /** Tells the driver which servers still answer. The lock keeps such messages in order. */
  private def tellSilent(message: Option[Set[Int]] => Any): Unit = telling.synchronized {
    val reached = pool.answeringDespiteFailure
    hasFailed = true
    driver.askSync[Boolean](message(reached))
    hasFailed = reached.nonEmpty
  }

  /** The blocks of the reader that this thread is starting. Spark takes them for local ones. */
  private val starting = ThreadLocal.withInitial[Option[PoolBlocks]](() => None)

  override val shuffleBlockResolver: IndexShuffleBlockResolver = new IndexShuffleBlockResolver(conf) {
    override def getBlockData(block: BlockId, dirs: Option[Array[String]]): ManagedBuffer =
      starting.get.flatMap(_.buffer(block)).getOrElse(super.getBlockData(block, dirs))
  }

  override def getWriter[K, V](
      handle: ShuffleHandle,
      map: Long,
      context: TaskContext,
      metrics: ShuffleWriteMetricsReporter): ShuffleWriter[K, V] = {
    val writer = super.getWriter[K, V](handle, map, context, metrics)
    if (isPushed(handle)) writer
    else new ShuffleWriter[K, V] {
      private val mayUsePool = driver.ask[Boolean](Driver.MayUsePool)
      override def write(rows: Iterator[Product2[K, V]]): Unit = writer.write(rows)
      override def getPartitionLengths(): Array[Long] = writer.getPartitionLengths()
      override def stop(success: Boolean): Option[MapStatus] = writer.stop(success).map { status =>
        val (began, lengths, shuffle) = (System.nanoTime, getPartitionLengths(), handle.shuffleId)
        val task = context.taskAttemptId()
        val place =
          if (lengths.sum == 0) Some(Location.Empty)
          else if (!ThreadUtils.awaitResult(mayUsePool, Duration.Inf)) None
          // A stage that is run for the third time must not depend on a pool that keeps failing.
          else if (context.stageAttemptNumber() >= 2) None
          else pool.put(shuffle, task, shuffleBlockResolver.getDataFile(shuffle, map), lengths)
        place match {
          case Some(at) =>
            status.updateLocation(at)
            shuffleBlockResolver.removeDataByMap(shuffle, map)
          case None => driver.askSync[Boolean]((Driver.InFile, shuffle, task, status.location))
        }
        metrics.incWriteTime(System.nanoTime - began)
        status
      }
    }
  }

  override def getReader[K, C](
      handle: ShuffleHandle,
      firstMap: Int,
      endMap: Int,
      firstPartition: Int,
      endPartition: Int,
      context: TaskContext,
      metrics: ShuffleReadMetricsReporter): ShuffleReader[K, C] = {
    if (isPushed(handle)) {
      return super.getReader(handle, firstMap, endMap, firstPartition, endPartition, context, metrics)
    }
    val env = SparkEnv.get
    val shuffle = handle.asInstanceOf[BaseShuffleHandle[K, _, C]]
    val (inPool, onDisk) = env.mapOutputTracker
      .getMapSizesByExecutorId(handle.shuffleId, firstMap, endMap, firstPartition, endPartition)
      .toVector.partition(output => Location.isInPool(output._1))
    // Rows come in the order of the map tasks, as they do from the files of a single executor.
    val outputs = inPool.sortBy { case (_, blocks) => blocks.head._3 }
    val all = onDisk.iterator ++ outputs.map { case (_, blocks) => (env.blockManager.blockManagerId, blocks) }
    val isBatched = SortShuffleManager.canUseBatchFetch(firstPartition, endPartition, context)
    val reader = new BlockStoreShuffleReader(shuffle, all, context, metrics, shouldBatchFetch = isBatched)
    def giveUp(parcels: Array[BlockManagerId]) =
      tellSilent((Driver.ReadFailed, handle.shuffleId, parcels, env.executorId, _))
    () => {
      val blocks = Option.when(outputs.nonEmpty)(new PoolBlocks(pool, shuffle, outputs, metrics, giveUp))
      for (them <- blocks) context.addTaskFailureListener((failed: TaskContext, _: Throwable) => them.takeBlame(failed))
      starting.set(blocks)
      try reader.read() finally starting.remove()
    }
  }

  override def unregisterShuffle(shuffle: Int): Boolean = {
    // These are files that a decommissioned executor has sent, which only our resolver knows of.
    for (maps <- Option(shuffleBlockResolver.taskIdMapsForShuffle.remove(shuffle))) {
      maps.synchronized(maps.iterator.foreach(shuffleBlockResolver.removeDataByMap(shuffle, _)))
    }
    super.unregisterShuffle(shuffle)
  }

  override def stop(): Unit = {
    synchronized(connection).foreach(_.close())
    super.stop()
  }

  /** Spark's push-based shuffle needs the files. */
  private def isPushed(handle: ShuffleHandle) =
    handle.asInstanceOf[BaseShuffleHandle[_, _, _]].dependency.shuffleMergeAllowed
}
