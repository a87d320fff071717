package org.apache.spark.shuffle.keelring

import scala.collection.mutable
import scala.concurrent.Future

import org.apache.spark.{MapOutputTrackerMaster, Success}
import org.apache.spark.scheduler.{KeelringTasks, SparkListener, SparkListenerTaskEnd}
import org.apache.spark.util.ThreadUtils

/**
 * Takes outputs from Spark that must be made again, also those whose tasks end later.
 *
 * @param hasChanged hears of a shuffle whose earlier outputs no further task may read
 */
private class OutdatedOutputs(tracker: MapOutputTrackerMaster, tasks: KeelringTasks, hasChanged: Int => Unit) extends SparkListener {
  /** For each shuffle and map task, the id of the first task whose output counts. */
  private val floors = mutable.Map.empty[Int, Map[Int, Long]]
  private var highest = Long.MinValue
  private var removal = Future.unit

  /** Gives up the outputs of these map tasks that came of tasks before `floor`. */
  def add(shuffle: Int, maps: Iterable[Int], floor: Long): Unit = synchronized {
    floors --= floors.keys.filter(Dependencies.of(_).isEmpty).toList
    val before = floors.getOrElse(shuffle, Map.empty[Int, Long])
    floors(shuffle) = before ++ maps.map(map => map -> before.getOrElse(map, floor).max(floor))
    highest = highest.max(floor)
    remove(Map(shuffle -> floors(shuffle)))
  }

  /** Ends when the outputs are gone that any event so far has made outdated. */
  def settled: Future[Unit] = tasks.afterListeners.flatMap(_ => synchronized(removal))(ThreadUtils.sameThread)

  override def onTaskEnd(end: SparkListenerTaskEnd): Unit = synchronized {
    if (end.reason == Success && end.taskInfo.taskId < highest) remove(floors.toMap)
  }

  private def remove(due: Map[Int, Map[Int, Long]]): Unit = removal = tasks.betweenEvents {
    for ((shuffle, maps) <- due; status <- tracker.shuffleStatuses.get(shuffle)) {
      // An executor may remember an output that Spark has given up already.
      val outdated = status.withMapStatuses { outputs =>
        for ((map, floor) <- maps.toList; output = Option(outputs(map)) if output.forall(_.mapId < floor)) yield map -> output
      }
      if (outdated.nonEmpty) {
        Barriers.keptWhole(tracker, Seq(shuffle))(for ((map, Some(output)) <- outdated) status.removeMapOutput(map, output.location))
        tracker.incrementEpoch()
        hasChanged(shuffle)
      }
    }
  }
}
