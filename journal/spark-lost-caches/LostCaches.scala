package org.apache.spark.shuffle.keelring

import scala.collection.mutable

import org.apache.spark.{MapOutputTrackerMaster, NarrowDependency, ShuffleDependency, SparkContext}
import org.apache.spark.internal.Logging
import org.apache.spark.rdd.RDD
import org.apache.spark.scheduler._
import org.apache.spark.storage.{BlockId, RDDBlockId}

/**
 * Spark alone loses a cached block together with the outputs that were made from it. Here those outputs survive,
 * and the block may have other rows when it is computed again. So once a stage may compute a lost block again:
 *
 *  1. Every output that was made from the block is given up. [[Reruns]] judges the repeats by their sums.
 *  2. Each later shuffle gives up one output. Spark then repeats the tasks of step 1 before it uses that shuffle.
 *
 * Until then nothing can meet the old rows, and the outputs stay. See journal/bug-spark-outputs-outlived-their-cache.md.
 */
private class LostCaches(sc: SparkContext, tracker: MapOutputTrackerMaster, tasks: KeelringTasks, readers: CacheReaders, outdated: OutdatedOutputs)
    extends SparkListener with Logging {
  import LostCaches._

  private val holders = mutable.Map.empty[RDDBlockId, Set[String]]

  /** The RDDs whose blocks have copies. For any other, a second holder has computed the block again. */
  private val replicated = mutable.Set.empty[Int]

  /** For each RDD its lost blocks, each with the id of the first task that cannot have read it. */
  private val lost = mutable.Map.empty[Int, Map[RDDBlockId, Long]]

  /** Blocks may have been cached before the first shuffle. Call this once the listener hears of new ones. */
  def noteEarlierBlocks(): Unit = synchronized {
    for (store <- sc.env.blockManager.master.getStorageStatus; (block, status) <- store.rddBlocks) {
      noteHolder(block, store.blockManagerId.executorId, status.storageLevel.replication)
    }
  }

  override def onBlockUpdated(event: SparkListenerBlockUpdated): Unit = synchronized {
    val update = event.blockUpdatedInfo
    val executor = update.blockManagerId.executorId
    if (update.storageLevel.isValid) noteHolder(update.blockId, executor, update.storageLevel.replication)
    // A block that has moved is the same block. One that was evicted has left outputs that Spark would lose with its holder.
    else for (block <- update.blockId.asRDDId; others <- holders.get(block).map(_ - executor) if others.nonEmpty) holders(block) = others
  }

  override def onUnpersistRDD(event: SparkListenerUnpersistRDD): Unit = synchronized {
    holders --= holders.keys.filter(_.rddId == event.rddId).toList
    replicated -= event.rddId
    lost -= event.rddId
  }

  // The first of these comes before the executor's tasks run again, and the second after its last block.
  override def onExecutorRemoved(event: SparkListenerExecutorRemoved): Unit = lose(event.executorId)

  override def onBlockManagerRemoved(event: SparkListenerBlockManagerRemoved): Unit = lose(event.blockManagerId.executorId)

  override def onStageSubmitted(event: SparkListenerStageSubmitted): Unit = synchronized(recheck(readers.isInUse))

  private def noteHolder(id: BlockId, executor: String, copies: Int): Unit = for (block <- id.asRDDId) {
    holders(block) = holders.getOrElse(block, Set.empty[String]) + executor
    if (copies > 1) replicated += block.rddId
    if (lost.contains(block.rddId)) recheck(_ == block.rddId)
  }

  private def lose(executor: String): Unit = synchronized {
    val (next, computedAgain) = (tasks.nextId, mutable.Set.empty[Int])
    for ((block, all) <- holders.toList if all(executor); others = all - executor; rdd = block.rddId) {
      if (others.isEmpty) holders -= block else holders(block) = others
      if (others.nonEmpty && !replicated(rdd)) computedAgain += rdd
      if (others.isEmpty || !replicated(rdd)) lost(rdd) = lost.getOrElse(rdd, Map.empty[RDDBlockId, Long]) + (block -> next)
    }
    recheck(rdd => computedAgain(rdd) || readers.isInUse(rdd))
  }

  private def recheck(isDue: Int => Boolean): Unit = {
    val blocks = lost.keys.filter(isDue).toList.flatMap(lost.remove(_).get).toMap
    if (blocks.nonEmpty) {
      val inputs = inputsOfShuffles(tracker.shuffleStatuses.keys.flatMap(Dependencies.of).toList, blocks)
      val direct = for ((shuffle, it) <- inputs if it.floors.nonEmpty) yield shuffle -> it.floors
      direct.foreach((outdated.add _).tupled)
      val (next, reached) = (tasks.nextId, mutable.Set.empty[Int] ++ direct.keys)
      val later = inputs.toList.flatMap { case (shuffle, it) => it.firstReaders.map { case (source, map) => (source, shuffle, map) } }.groupBy(_._1)
      var sources = direct.keys.toList
      while (sources.nonEmpty) {
        val found = sources.flatMap(later.getOrElse(_, Nil))
        for ((_, shuffle, map) <- found) outdated.add(shuffle, Map(map -> next))
        sources = found.map(_._2).filter(reached.add)
      }
      if (reached.nonEmpty) {
        logInfo(s"${blocks.size} cached blocks were lost, so shuffles ${reached.toList.sorted.mkString(", ")} are checked before their next use")
      }
    }
  }
}

private object LostCaches {
  /**
   * @param floors the map tasks that need a lost block, each with the first task that cannot have read one
   * @param firstReaders the shuffles that this one is made from, each with a map task that reads it
   */
  private case class Inputs(floors: Map[Int, Long], firstReaders: Map[Int, Int])

  /** Goes through these shuffles and all before them. A lineage may be too long for the stack. */
  private def inputsOfShuffles(last: List[ShuffleDependency[_, _, _]], lost: Map[RDDBlockId, Long]): Map[Int, Inputs] = {
    val found = mutable.Map.empty[Int, Inputs]
    val shuffles = mutable.Queue[ShuffleDependency[_, _, _]](last: _*)
    while (shuffles.nonEmpty) {
      val shuffle = shuffles.dequeue()
      if (!found.contains(shuffle.shuffleId)) {
        val (floors, firstReaders) = (mutable.Map.empty[Int, Long], mutable.Map.empty[Int, Int])
        for (map <- shuffle.rdd.partitions.indices; (rdd, partition) <- partitionsBehind(shuffle.rdd, map)) {
          for (floor <- lost.get(RDDBlockId(rdd.id, partition))) floors(map) = floors.getOrElse(map, floor).max(floor)
          rdd.dependencies.foreach {
            case source: ShuffleDependency[_, _, _] => firstReaders.getOrElseUpdate(source.shuffleId, { shuffles += source; map })
            case _ =>
          }
        }
        found(shuffle.shuffleId) = Inputs(floors.toMap, firstReaders.toMap)
      }
    }
    found.toMap
  }

  /** The partitions that one task may compute or read from the cache, its own included. */
  private def partitionsBehind(rdd: RDD[_], partition: Int): collection.Set[(RDD[_], Int)] = {
    val found = mutable.Set.empty[(RDD[_], Int)]
    var next = List[(RDD[_], Int)](rdd -> partition)
    while (next.nonEmpty) next = next.filter(found.add).flatMap { case (child, at) =>
      child.dependencies.flatMap {
        case narrow: NarrowDependency[_] => narrow.getParents(at).map(parent => (narrow.rdd, parent): (RDD[_], Int))
        case _ => Nil
      }
    }
    found
  }
}
