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
 * Both steps wait while other rows could only fail a job. That is while a surviving cache has the outputs' rows,
 * or while the running stages can end without the block. They never wait once a stage may compute the block again.
 * See journal/bug-spark-outputs-outlived-their-cache.md and journal/bug-spark-gave-up-sound-outputs.md.
 *
 * @param hasLost hears of a shuffle, of an RDD whose lost block it was made from, and of the first task after step 1
 */
private class LostCaches(
    tracker: MapOutputTrackerMaster,
    tasks: KeelringTasks,
    outdated: OutdatedOutputs,
    hasLost: (Int, Int, Long) => Unit) extends SparkListener with Logging {
  import LostCaches._

  private val holders = mutable.Map.empty[RDDBlockId, Set[String]]

  /** The RDDs whose blocks have copies. For any other, a second holder has computed the block again. */
  private val replicated = mutable.Set.empty[Int]

  /** The losses whose outputs Spark still has. */
  private var waiting = List.empty[Loss]

  /** The running stages, by their numbers. */
  private val stages = mutable.Map.empty[Int, Running]

  override def onStageSubmitted(event: SparkListenerStageSubmitted): Unit = synchronized {
    val stage = event.stageInfo
    val caches = CacheResults.cachesOf(stage)
    // A stage may keep its rows in a cache, in a broadcast, or as the one row of a subquery.
    val keepsRows = caches.nonEmpty || CacheResults.isBroadcast(event.properties) || stage.rddInfos.head.numPartitions == 1
    stages(stage.stageId) = Running(caches, keepsRows)
    giveUp(loss => isInUse(loss) || !isPinned(loss))
  }

  override def onStageCompleted(event: SparkListenerStageCompleted): Unit = synchronized(stages -= event.stageInfo.stageId)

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
    giveUp(_.rdd == block.rddId)
  }

  private def lose(executor: String): Unit = synchronized {
    val held = holders.keys.filter(holders(_)(executor)).toSet
    for (block <- held; others = holders(block) - executor) if (others.isEmpty) holders -= block else holders(block) = others
    val lost = held.filterNot(block => holders.contains(block) && replicated(block.rddId))
    if (lost.nonEmpty) {
      // No later task can read these blocks.
      val next = tasks.nextId
      val (lineage, cached) = (lineageOf(lost), holders.keySet.map(_.rddId))
      val caches = mutable.Map.empty[Int, Set[Int]]
      def survivorsOf(shuffle: Int) = caches.getOrElseUpdate(shuffle, tasks.cachesOf(shuffle).filter(cached))
      for (((shuffle, rdd), maps) <- lineage.needing) {
        waiting ::= Loss(shuffle, rdd, maps, next, (lineage.after(Set(shuffle)).keySet + shuffle).flatMap(survivorsOf))
      }
      val computedAgain = lost.filter(holders.contains).map(_.rddId)
      val mayWait = stages.nonEmpty && !stages.values.exists(_.keepsRows)
      giveUp(loss => computedAgain(loss.rdd) || isInUse(loss) || !mayWait && !isPinned(loss))
    }
  }

  private def isInUse(loss: Loss): Boolean = stages.values.exists(_.caches(loss.rdd))

  private def isPinned(loss: Loss): Boolean = loss.survivors.nonEmpty && holders.keysIterator.exists(it => loss.survivors(it.rddId))

  private def giveUp(isDue: Loss => Boolean): Unit = {
    val (due, rest) = waiting.filter(it => Dependencies.of(it.shuffle).nonEmpty).partition(isDue)
    waiting = rest
    if (due.nonEmpty) {
      val (next, direct) = (tasks.nextId, due.map(_.shuffle).toSet)
      val later = lineageOf(Set.empty).after(direct)
      for (loss <- due) hasLost(loss.shuffle, loss.rdd, next)
      for (loss <- due) outdated.add(loss.shuffle, loss.maps, loss.floor)
      for ((shuffle, maps) <- later) outdated.add(shuffle, maps, next)
      logInfo(s"Cached blocks were lost, so shuffles ${(direct ++ later.keys).toList.sorted.mkString(", ")} give up outputs")
    }
  }

  private def lineageOf(lost: Set[RDDBlockId]) = new Lineage(tracker.shuffleStatuses.keys.flatMap(Dependencies.of).toList, lost)
}

private object LostCaches {
  /**
   * The map tasks of one shuffle that need lost blocks of one RDD.
   *
   * @param floor the first task that cannot have read those blocks
   * @param survivors the caches that were made from the shuffle, and still had blocks after the loss
   */
  private case class Loss(shuffle: Int, rdd: Int, maps: Set[Int], floor: Long, survivors: Set[Int])

  private case class Running(caches: Set[Int], keepsRows: Boolean)

  /** These shuffles and all before them. A lineage may be too long for the stack. */
  private class Lineage(last: List[ShuffleDependency[_, _, _]], lost: Set[RDDBlockId]) {
    /** By a shuffle and an RDD, the map tasks that need a lost block. */
    val needing = mutable.Map.empty[(Int, Int), Set[Int]].withDefaultValue(Set.empty)

    /** For each shuffle, the shuffles that are made from it, each with one map task that reads it. */
    private val readers = mutable.Map.empty[Int, mutable.Map[Int, Int]]

    private val shuffles = mutable.Queue[ShuffleDependency[_, _, _]](last: _*)
    private val seen = mutable.Set.empty[Int] ++ last.map(_.shuffleId)
    while (shuffles.nonEmpty) {
      val shuffle = shuffles.dequeue()
      for (map <- shuffle.rdd.partitions.indices; (rdd, partition) <- partitionsBehind(shuffle.rdd, map)) {
        // A checkpoint is never computed again.
        if (lost(RDDBlockId(rdd.id, partition)) && !rdd.isCheckpointed) needing((shuffle.shuffleId, rdd.id)) += map
        rdd.dependencies.foreach {
          case source: ShuffleDependency[_, _, _] =>
            readers.getOrElseUpdate(source.shuffleId, mutable.Map.empty).getOrElseUpdate(shuffle.shuffleId, map)
            if (seen.add(source.shuffleId)) shuffles += source
          case _ =>
        }
      }
    }

    /** The shuffles that come of these, each with its map tasks of step 2. */
    def after(first: Set[Int]): Map[Int, Set[Int]] = {
      val due = mutable.Map.empty[Int, Set[Int]].withDefaultValue(Set.empty)
      val sources = mutable.Queue.empty[Int] ++ first
      while (sources.nonEmpty) for (later <- readers.get(sources.dequeue()); (shuffle, map) <- later) {
        if (!due.contains(shuffle)) sources += shuffle
        due(shuffle) += map
      }
      due.toMap
    }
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
