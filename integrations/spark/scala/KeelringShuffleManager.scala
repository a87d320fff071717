package org.apache.spark.shuffle.keelring

import java.util.concurrent.ConcurrentHashMap

import scala.concurrent.duration.Duration
import scala.util.Try

import org.apache.spark.{ShuffleDependency, SparkConf, SparkEnv, TaskContext}
import org.apache.spark.network.buffer.ManagedBuffer
import org.apache.spark.scheduler.MapStatus
import org.apache.spark.shuffle._
import org.apache.spark.shuffle.sort.SortShuffleManager
import org.apache.spark.storage.{BlockId, BlockManagerId, ShuffleBlockId}
import org.apache.spark.util.{CompletionIterator, RpcUtils, ThreadUtils}
import org.apache.spark.util.collection.OpenHashSet

/**
 * The value of `spark.shuffle.manager`. SQL's rows go straight to the pool, and have their own reader. For
 * other shuffles Spark's own writers and reader do the work, and a finished output moves from its file into a
 * parcel. An output that the pool does not take is a file of Spark's, which goes to the [[Overflow]] if there is one.
 */
class KeelringShuffleManager(conf: SparkConf, isDriver: Boolean) extends SortShuffleManager(conf) {
  Pool.checkSettings(conf)
  if (isDriver) Names.drawNonce(conf)

  // An executor connects while it starts. The driver needs this connection only if it runs tasks.
  private var connection = if (isDriver) None else Some(connect())
  private def pool: Pool = synchronized {
    if (connection.isEmpty) connection = Some(connect())
    connection.get
  }

  private def connect(): Pool = {
    val pool = new Pool(conf, () => driver.askSync[Map[String, String]](Driver.HadoopSettings), () => driver.askSync[Boolean](Driver.MakeRoom))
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
  private val starting = ThreadLocal.withInitial[Seq[PoolBlocks]](() => Nil)

  /** For each shuffle, the files that a decommissioned executor has sent. Only our resolver knows of them. */
  private val migrated = new ConcurrentHashMap[Int, OpenHashSet[Long]]

  override val shuffleBlockResolver: IndexShuffleBlockResolver = new Resolver(conf, migrated) {
    override def getBlockData(block: BlockId, dirs: Option[Array[String]]): ManagedBuffer =
      starting.get.flatMap(_.buffer(block)).headOption.getOrElse(super.getBlockData(block, dirs))
  }

  override def registerShuffle[K, V, C](shuffle: Int, dependency: ShuffleDependency[K, V, C]): ShuffleHandle = {
    Dependencies.add(shuffle, dependency)
    super.registerShuffle(shuffle, dependency)
  }

  override def getWriter[K, V](
      handle: ShuffleHandle,
      map: Long,
      context: TaskContext,
      metrics: ShuffleWriteMetricsReporter): ShuffleWriter[K, V] = {
    if (isPushed(handle)) return super.getWriter(handle, map, context, metrics)
    val digest = new RowDigest(dependency(handle), map, shuffleBlockResolver)
    def ask() = driver.askSync[String](
      (Driver.Summed, handle.shuffleId, context.partitionId(), map, digest.sum, digest.rowCount, digest.filled))
    new CheckedWriter(chooseWriter[K, V](handle, map, context, metrics), digest, context, () => ask())
  }

  private def chooseWriter[K, V](
      handle: ShuffleHandle,
      map: Long,
      context: TaskContext,
      metrics: ShuffleWriteMetricsReporter): ShuffleWriter[K, V] = {
    def sparks() = super.getWriter[K, V](handle, map, context, metrics)
    val (shuffle, task) = (handle.shuffleId, context.taskAttemptId())
    // A stage that is run for the third time must not depend on a pool that keeps failing.
    val answer = if (context.stageAttemptNumber() < 2) Some(driver.ask[Option[String]]((Driver.MayUsePool, shuffle))) else None

    // This is why the pool has not been tried, if it has not.
    var objection = Option.empty[String]
    def mayUsePool(isLarge: Boolean) = {
      objection = answer.fold(Option(Why.Repeated))(ThreadUtils.awaitResult(_, Duration.Inf)).filter(isLarge || _ != Why.TooLarge)
      objection.isEmpty
    }

    /** Spark's own writer. Its file goes to the pool if `triesPool`, or else to the overflow, or else it stays. */
    class FileWriter(triesPool: Boolean, takenBack: Long = 0, reason: Option[String] = None) extends ShuffleWriter[K, V] {
      private val writer = sparks()
      private var why = reason.orElse(objection).getOrElse(pool.refusal)
      private var isFutile = takenBack > 0

      override def write(rows: Iterator[Product2[K, V]]): Unit = writer.write(rows)
      override def getPartitionLengths(): Array[Long] = writer.getPartitionLengths()
      override def stop(success: Boolean): Option[MapStatus] = writer.stop(success).map { status =>
        val (began, lengths) = (System.nanoTime, getPartitionLengths())
        for (at <- if (lengths.sum == 0) Some(Location.Empty) else move(lengths)) {
          status.updateLocation(at)
          shuffleBlockResolver.removeDataByMap(shuffle, map)
        }
        if (!Location.isInPool(status.location)) {
          driver.askSync[Boolean]((Driver.NotInPool, shuffle, task, status.location, why, takenBack, isFutile))
        }
        metrics.incWriteTime(System.nanoTime - began)
        status
      }

      private def move(lengths: Array[Long]): Option[BlockManagerId] = {
        val (file, index) = (shuffleBlockResolver.getDataFile(shuffle, map), new Index(map, lengths.length))
        for (partition <- lengths.indices) index.add(partition, lengths(partition))
        val isLarge = lengths.sum > Pool.PieceBytes
        val isSent = triesPool && mayUsePool(isLarge) && pool.mayHaveRoom
        (if (isSent) pool.put(shuffle, task, file, index) else None).orElse {
          if (triesPool) why = objection.getOrElse(pool.refusal)
          isFutile ||= isSent && isLarge
          // Nor must a third run of a stage depend on the overflow.
          pool.overflow.filter(_ => answer.nonEmpty).flatMap(_.put(shuffle, task, file, index))
        }
      }
    }

    RowShuffle.of(dependency(handle), conf) match {
      // The pool may lose what a task has sent, and a task's third attempt must not depend on it either.
      case Some(_) if answer.isEmpty || context.attemptNumber() >= 2 =>
        objection = Some(Why.Repeated)
        new FileWriter(false)
      case Some(_) if !pool.mayHaveRoom => new FileWriter(false)
      case Some(rows) =>
        new RowWriter(rows, map, new Upload(pool, shuffle, task, mayUsePool), context, metrics, new FileWriter(false, _, _))
      case None => new FileWriter(true)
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
    val (invented, onDisk) = env.mapOutputTracker
      .getMapSizesByExecutorId(handle.shuffleId, firstMap, endMap, firstPartition, endPartition)
      .toArray.partition(output => Location.isInvented(output._1))
    // Spark 3.5 gathers sorted rows in one partition for an OFFSET, and trusts that they come in the order of the map tasks.
    def kind(at: BlockManagerId) = (Location.isInPool(at), Location.isInOverflow(at))
    def isMixed = (invented ++ onDisk).map(output => kind(output._1)).distinct.length > 1
    if (dependency(handle).partitioner.numPartitions == 1 && RowShuffle.isSql(dependency(handle)) && isMixed) {
      val places = (invented ++ onDisk).flatMap { case (at, blocks) => blocks.map(_._3 -> kind(at)) }.sorted
      val changes = for (((_, before), (map, now)) <- places.zip(places.tail) if now != before) yield map
      return () => (firstMap +: changes).zip(changes :+ endMap).iterator.flatMap { case (first, end) =>
        getReader[K, C](handle, first, end, firstPartition, endPartition, context, metrics).read()
      }
    }
    val unlike = claim(handle.shuffleId, firstMap until endMap, context)
    if (unlike.nonEmpty) agree(dependency(handle), unlike, firstPartition until endPartition, (invented ++ onDisk).flatMap(_._2))
    // Unless they are staggered, rows come in the order of the map tasks, as they do from the files of a single executor.
    val maps = invented.map { case (at, blocks) => new MapOutput(at, blocks) }
    java.util.Arrays.sort(maps, (one: MapOutput, other: MapOutput) => Integer.compare(one.index, other.index))

    def sparks(also: Array[MapOutput]) = {
      val blocks = onDisk.iterator ++ also.iterator.map(map => (env.blockManager.blockManagerId, map.blocks))
      val isBatched = SortShuffleManager.canUseBatchFetch(firstPartition, endPartition, context)
      val shuffle = handle.asInstanceOf[BaseShuffleHandle[K, _, C]]
      new BlockStoreShuffleReader(shuffle, blocks, context, metrics, shouldBatchFetch = isBatched).read()
    }
    def samples() = driver.askSync[Array[BlockManagerId]](Driver.Samples)
    def giveUp(parcels: Array[BlockManagerId]) = tellSilent((Driver.ReadFailed, parcels, env.executorId, _))
    def open(maps: Array[MapOutput]) = new PoolOutputs(pool, dependency(handle), maps, metrics, () => samples(), giveUp)

    /** One reader must have all outputs in Spark's format, since it may combine or sort their rows. */
    def asBlocks(kinds: Array[MapOutput]*) = kinds.filter(_.nonEmpty).toList.map(open) match {
      case Nil => sparks(Array.empty)
      case outputs =>
        val (blocks, reading) = (outputs.map(new PoolBlocks(handle.shuffleId, _)), new Reading(context))
        reading.atEnd = () => outputs.foreach(_.bytes.close())
        reading.atFailure = () => blocks.foreach(_.takeBlame(context))
        starting.set(blocks)
        try CompletionIterator[Product2[K, C], Iterator[Product2[K, C]]](sparks(outputs.toArray.flatMap(_.maps)), reading.end())
        finally starting.remove()
    }

    val (inPool, inOverflow) = maps.partition(map => Location.isInPool(map.at))
    () => RowShuffle.of(dependency(handle), conf) match {
      case Some(shuffle) if inPool.nonEmpty =>
        val outputs = open(MapOutput.staggered(inPool, firstPartition))
        val rows = shuffle.read(outputs, context, metrics).asInstanceOf[Iterator[Product2[K, C]]]
        if (onDisk.isEmpty && inOverflow.isEmpty) rows else asBlocks(inOverflow) ++ rows
      case _ => asBlocks(inPool, inOverflow)
    }
  }

  /** Tells the driver's [[Reruns]] which map tasks this task reads. Gives those that have had unlike runs. */
  private def claim(shuffle: Int, maps: Range, context: TaskContext): Array[Int] =
    driver.askSync[Option[Array[Int]]]((Driver.Reads, shuffle, context.taskAttemptId(), maps))
      .getOrElse(throw replaced(shuffle, context.partitionId()))

  /** Fails unless a reader's `blocks` come of the same runs of the `unlike` map tasks as every other reader's. */
  private def agree(shuffle: ShuffleDependency[_, _, _], unlike: Array[Int], partitions: Range, blocks: Array[(BlockId, Long, Int)]): Unit = {
    val ids = blocks.collect { case (block: ShuffleBlockId, _, map) => map -> block.mapId }.toMap
    // Spark lists no empty block, so only other partitions can show which run had nothing for this reader.
    def idElsewhere(map: Int) = {
      val outputs = SparkEnv.get.mapOutputTracker.getMapSizesByExecutorId(shuffle.shuffleId, map, map + 1, 0, shuffle.partitioner.numPartitions)
      val all = outputs.flatMap(_._2).map(_._1.asInstanceOf[ShuffleBlockId]).toArray
      if (all.exists(block => partitions.contains(block.reduceId))) throw replaced(shuffle.shuffleId, partitions.start)
      all.headOption.map(_.mapId)
    }
    if (!driver.askSync[Boolean]((Driver.Found, shuffle.shuffleId, unlike.map(map => map -> ids.get(map).orElse(idElsewhere(map)))))) {
      throw Reruns.refusal
    }
  }

  private def replaced(shuffle: Int, partition: Int) =
    new MetadataFetchFailedException(shuffle, partition, "an output has been replaced since this task was made")

  override def unregisterShuffle(shuffle: Int): Boolean = {
    for (maps <- Option(migrated.remove(shuffle))) {
      maps.synchronized(maps.iterator.foreach(shuffleBlockResolver.removeDataByMap(shuffle, _)))
    }
    super.unregisterShuffle(shuffle)
  }

  override def stop(): Unit = {
    for (pool <- synchronized(connection)) {
      pool.close()
      pool.overflow.foreach(_.close())
    }
    super.stop()
  }

  /** Spark's push-based shuffle needs the files. */
  private def isPushed(handle: ShuffleHandle) = dependency(handle).shuffleMergeAllowed

  private def dependency(handle: ShuffleHandle): ShuffleDependency[_, _, _] =
    handle.asInstanceOf[BaseShuffleHandle[_, _, _]].dependency
}
