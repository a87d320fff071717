package org.apache.spark.shuffle.keelring

import scala.collection.mutable

import org.apache.spark.{NarrowDependency, ShuffleDependency}
import org.apache.spark.rdd.RDD

/** What an RDD's partitions are made from. A lineage may be too long for the stack. */
private object Lineage {
  /** Whether these partitions are proved to have none of a shuffle's rows. A checkpoint hides what it was made from. */
  def avoid(rdd: RDD[_], partitions: Iterable[Int], shuffle: Int): Boolean = {
    def shufflesOf(some: Iterable[RDD[_]]): List[ShuffleDependency[_, _, _]] =
      some.toList.flatMap(_.dependencies).collect { case source: ShuffleDependency[_, _, _] => source }
    val behind = mutable.Set.empty[RDD[_]]
    for (partition <- partitions; (each, _) <- partitionsBehind(rdd, partition)) behind += each
    val earlier = mutable.Set.empty[RDD[_]]
    var next: List[RDD[_]] = shufflesOf(behind).map(_.rdd)
    while (next.nonEmpty) next = next.filter(earlier.add).flatMap(_.dependencies).map(_.rdd)
    val all = behind ++ earlier
    !all.exists(_.isCheckpointed) && !shufflesOf(all).exists(_.shuffleId == shuffle)
  }

  /** The partitions that one task may compute or read from the cache, its own included. */
  def partitionsBehind(rdd: RDD[_], partition: Int): collection.Set[(RDD[_], Int)] = {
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
