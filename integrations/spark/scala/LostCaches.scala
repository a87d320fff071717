package org.apache.spark.shuffle.keelring

import scala.collection.mutable

import org.apache.spark.{MapOutputTrackerMaster, NarrowDependency, ShuffleDependency}
import org.apache.spark.internal.Logging
import org.apache.spark.rdd.RDD
import org.apache.spark.scheduler._
import org.apache.spark.storage.{BlockId, RDDBlockId}

/**
 * Spark alone loses a cached block together with the outputs that were made from it. Here those outputs survive,
 * and the block may have other rows when it is computed again. So when an executor ends with cached blocks:
 *
 *  1. Every output that was made from one of them is given up. [[Reruns]] judges the repeats by their sums.
 *  2. Each later shuffle gives up one output. Spark then repeats the tasks of step 1 before it uses that shuffle.
 *
 * See journal/bug-spark-outputs-outlived-their-cache.md.
 *
 * @param hasLost hears of a shuffle, of an RDD whose lost block it was made from, and of the first task after the loss
 */
private class LostCaches(
    tracker: MapOutputTrackerMaster,
    tasks: KeelringTasks,
    outdated: OutdatedOutputs,
    attempts: StageAttempts,
    hasLost: (Int, Int, Long) => Unit) extends SparkListener with Logging {
  import LostCaches._

  private val holders = mutable.Map.empty[RDDBlockId, Set[String]]

  /** The RDDs whose blocks have copies. For any other, a second holder has computed the block again. */
  private val replicated = mutable.Set.empty[Int]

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
  }

  // The first of these comes before the executor's tasks run again, and the second after its last block.
  override def onExecutorRemoved(event: SparkListenerExecutorRemoved): Unit = lose(event.executorId)

  override def onBlockManagerRemoved(event: SparkListenerBlockManagerRemoved): Unit = lose(event.blockManagerId.executorId)

  private def noteHolder(id: BlockId, executor: String, copies: Int): Unit = for (block <- id.asRDDId) {
    holders(block) = holders.getOrElse(block, Set.empty[String]) + executor
    if (copies > 1) replicated += block.rddId
  }

  private def lose(executor: String): Unit = synchronized {
    val held = holders.keys.filter(holders(_)(executor)).toSet
    for (block <- held; others = holders(block) - executor) if (others.isEmpty) holders -= block else holders(block) = others
    val lost = held.filterNot(block => holders.contains(block) && replicated(block.rddId))
    if (lost.nonEmpty) {
      // No later task can read these blocks.
      val next = tasks.nextId
      val (due, sources) = mapsToRepeat(tracker.shuffleStatuses.keys.flatMap(Dependencies.of).toList, lost)
      for ((shuffle, rdd) <- sources) hasLost(shuffle, rdd, next)
      if (due.nonEmpty) attempts.renew()
      for ((shuffle, maps) <- due) outdated.add(shuffle, maps, next)
      if (due.nonEmpty) {
        logInfo(s"Executor $executor had cached blocks, so shuffles ${due.keys.toList.sorted.mkString(", ")} give up outputs")
      }
    }
  }
}

private object LostCaches {
  /**
   * Gives the map tasks of both steps, in these shuffles and all before them, and each shuffle of step 1 with its RDDs.
   * A lineage may be too long for the stack.
   */
  private def mapsToRepeat(last: List[ShuffleDependency[_, _, _]], lost: Set[RDDBlockId]): (Map[Int, Set[Int]], Set[(Int, Int)]) = {
    var direct = Set.empty[(Int, Int)]
    val due = mutable.Map.empty[Int, Set[Int]].withDefaultValue(Set.empty)
    // For each shuffle, the shuffles that are made from it, each with one map task that reads it.
    val readers = mutable.Map.empty[Int, mutable.Map[Int, Int]]
    val (shuffles, seen) = (mutable.Queue[ShuffleDependency[_, _, _]](last: _*), mutable.Set.empty[Int] ++ last.map(_.shuffleId))
    while (shuffles.nonEmpty) {
      val shuffle = shuffles.dequeue()
      for (map <- shuffle.rdd.partitions.indices; (rdd, partition) <- partitionsBehind(shuffle.rdd, map)) {
        // A checkpoint is never computed again.
        if (lost(RDDBlockId(rdd.id, partition)) && !rdd.isCheckpointed) {
          due(shuffle.shuffleId) += map
          direct += shuffle.shuffleId -> rdd.id
        }
        rdd.dependencies.foreach {
          case source: ShuffleDependency[_, _, _] =>
            readers.getOrElseUpdate(source.shuffleId, mutable.Map.empty).getOrElseUpdate(shuffle.shuffleId, map)
            if (seen.add(source.shuffleId)) shuffles += source
          case _ =>
        }
      }
    }
    val sources = mutable.Queue.empty[Int] ++ due.keys
    while (sources.nonEmpty) for (later <- readers.get(sources.dequeue()); (shuffle, map) <- later) {
      if (!due.contains(shuffle)) sources += shuffle
      due(shuffle) += map
    }
    (due.toMap, direct)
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
