package org.apache.spark.shuffle.keelring

import org.apache.spark.{SparkConf, SparkEnv, TaskContext}
import org.apache.spark.network.buffer.ManagedBuffer
import org.apache.spark.scheduler.MapStatus
import org.apache.spark.shuffle._
import org.apache.spark.shuffle.sort.SortShuffleManager
import org.apache.spark.storage.BlockId

/**
 * The value of `spark.shuffle.manager`. Spark's own writers and reader do the work. A finished map
 * output moves from its file into a parcel, and stays in the file if the pool does not take it.
 */
class KeelringShuffleManager(conf: SparkConf, isDriver: Boolean) extends SortShuffleManager(conf) {
  Pool.checkSettings(conf)

  // An executor connects while it starts. The driver needs this connection only if it runs tasks.
  private var connection = Option.unless(isDriver)(new Pool(conf, Driver.group(conf)))
  private def pool: Pool = synchronized {
    if (connection.isEmpty) connection = Some(new Pool(conf, Driver.group(conf)))
    connection.get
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
      override def write(rows: Iterator[Product2[K, V]]): Unit = writer.write(rows)
      override def getPartitionLengths(): Array[Long] = writer.getPartitionLengths()
      override def stop(success: Boolean): Option[MapStatus] = writer.stop(success).map { status =>
        val (began, lengths, shuffle) = (System.nanoTime, getPartitionLengths(), handle.shuffleId)
        val place =
          if (lengths.sum == 0) Some(Location.Empty)
          // A stage that is run for the third time may have readers that cannot reach the pool.
          else if (context.stageAttemptNumber() >= 2) None
          else pool.put(shuffle, shuffleBlockResolver.getDataFile(shuffle, map), lengths)
        place match {
          case Some(at) =>
            status.updateLocation(at)
            shuffleBlockResolver.removeDataByMap(shuffle, map)
          case None => Driver.tell((shuffle, status.location))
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
    () => {
      starting.set(Option.when(outputs.nonEmpty)(new PoolBlocks(pool, shuffle, outputs, metrics)))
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
