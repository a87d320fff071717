package org.apache.spark.shuffle.keelring

import java.util.BitSet

import scala.collection.mutable
import scala.concurrent.Future

import org.apache.spark.{MapOutputTrackerMaster, SparkException}
import org.apache.spark.scheduler.{KeelringTasks, WatchedTask}
import org.apache.spark.util.ThreadUtils

/** What a [[RowDigest]] has found in one run of a map task. The output's id is that of the task. */
private case class Run(map: Int, output: Long, sum: Long, rows: Long, filled: BitSet)

/**
 * The driver's records of all shuffles, by which no answer has rows of two unlike runs of a map task.
 *
 * Each map task tells its [[Run]] before it has an output, and each reader makes a claim before it has a row.
 * A run with another sum is admitted only if all that came of the earlier runs can be undone:
 *
 *  1. It waits until the tasks that have a claim on its output have ended. Nothing comes of one that has failed.
 *  2. If such a task has made a map output, that whole shuffle must be given up, and so its readers count too.
 *  3. It is refused if any of these readers has made a result, or if Spark's cache has rows of any of these shuffles.
 *  4. Otherwise Spark is told that the later shuffles' outputs are lost, and makes them again.
 *
 * Spark keeps the admitted run that ends last, however late that is. So the readers of a map task with unlike runs
 * must also agree on the run that they have found.
 */
private class Reruns(tracker: MapOutputTrackerMaster, tasks: => KeelringTasks) {
  /** A task that has made a claim. */
  private class Reader(watch: WatchedTask) {
    /** This is empty once the scheduler has dealt with the task's end. */
    var running = Option(watch)
    var hasFailed = false

    /** The shuffle in which the task has an output. Any other task's result lives on, as a broadcast or a subquery does. */
    var wroteTo = Option.empty[Record]
  }

  private class Record(val shuffle: Int) {
    /** For each map task, the sum of all its admitted runs, or None if they differ. Spark may have kept any of them. */
    val sums = mutable.LongMap.empty[Option[Long]]

    /** The sum of each run, by its map task and its output's id. */
    val runs = mutable.Map.empty[(Int, Long), Long]

    var unlike = Set.empty[Int]

    /** For a map task with unlike runs, the sum that all its readers must find. */
    val chosen = mutable.LongMap.empty[Long]

    /** Each reader, with the map tasks that it reads. */
    var claims = List.empty[(Reader, Range)]
    var wasRead, isDropped = false

    /** Spark's epoch when the outputs last changed. A task of an earlier one may know the old outputs. */
    var changedAt = Long.MinValue

    val plan = new Plan

    def readers(maps: Range => Boolean): List[Reader] = claims.collect { case (reader, range) if !reader.hasFailed && maps(range) => reader }

    def isPlanned: Boolean = plan.jobs.exists(tasks.hasEnded)
  }

  private val records = mutable.LongMap.empty[Record]
  private val running = mutable.LongMap.empty[Reader]

  private def recordOf(shuffle: Int) = records.getOrElseUpdate(shuffle, new Record(shuffle))

  /** Says whether the run is admitted, or gives None if its task must ask again. */
  def judge(shuffle: Int, run: Run): Future[Option[Boolean]] = {
    val (record, isSame) = synchronized {
      val record = recordOf(shuffle)
      record.runs((run.map, run.output)) = run.sum
      running.get(run.output).foreach(_.wroteTo = Some(record))
      if (!record.sums.contains(run.map)) record.plan.addFirst(run)
      (record, record.sums.getOrElseUpdate(run.map, Some(run.sum)).contains(run.sum))
    }
    // The scheduler gets to this before it hears of the task's end.
    tasks.betweenEvents(record.plan.jobs ++= tasks.plannersOf(shuffle))
    if (isSame) Future.successful(Some(true)) else afterEnds(judgeUnlike(record, run))
  }

  /** If the claim is granted, this gives those of its map tasks that have had unlike runs. */
  def grant(shuffle: Int, task: Long, maps: Range): Option[Array[Int]] = synchronized {
    val record = recordOf(shuffle)
    for (watch <- tasks.watch(task) if watch.epoch >= record.changedAt) yield {
      record.claims ::= running.getOrElseUpdate(task, new Reader(watch)) -> maps
      record.wasRead = true
      record.unlike.toArray.filter(maps.contains(_))
    }
  }

  /** Whether a reader has found the same rows as all before it, and rows that suit the plan. An output without rows shows no id. */
  def agrees(shuffle: Int, found: Array[(Int, Option[Long])]): Boolean = synchronized {
    val record = recordOf(shuffle)
    record.plan.hasItsRows && found.forall { case (map, output) =>
      output.fold(Option(0L))(id => record.runs.get((map, id))).exists(sum => record.chosen.getOrElseUpdate(map, sum) == sum)
    }
  }

  /** The readers of the shuffles that this one was made from still refer to its record, so that is emptied. */
  def drop(shuffle: Int): Unit = synchronized {
    for (record <- records.remove(shuffle)) {
      record.isDropped = true
      record.claims = Nil
      record.runs.clear()
    }
  }

  /** Lets go of the tasks that have ended. A task may also outlive its shuffle, and so begin a new record of it. */
  def tidy(): Unit = synchronized {
    records.keys.map(_.toInt).filterNot(tracker.containsShuffle).toList.foreach(drop)
    if (running.nonEmpty) afterEnds(())
  }

  /** Takes note of the readers that have ended, and then runs `work`. By then Spark has registered their outputs. */
  private def afterEnds[T](work: => T): Future[T] =
    tasks.betweenEvents {
      for ((task, reader) <- synchronized(running.toList); watch <- reader.running; hasSucceeded <- watch.outcome) yield task -> hasSucceeded
    }.flatMap { ends =>
      tasks.betweenEvents(synchronized {
        for ((task, hasSucceeded) <- ends; reader <- running.remove(task)) {
          reader.running = None
          reader.hasFailed = !hasSucceeded
        }
        work
      })
    }(ThreadUtils.sameThread)

  private def judgeUnlike(record: Record, run: Run): Option[Boolean] = {
    val later = mutable.LinkedHashSet.empty[Record]
    def withTheirReaders(readers: List[Reader]): List[Reader] =
      readers ++ readers.filter(_.running.isEmpty).flatMap(_.wroteTo).filter(later.add).flatMap(it => withTheirReaders(it.readers(_ => true)))
    val (busy, ended) = withTheirReaders(record.readers(_.contains(run.map))).partition(_.running.nonEmpty)
    // If a plan has left a shuffle out, nobody would check that shuffle's new rows against the plan.
    def isBeyondRecall(shuffle: Record) = shuffle.isDropped || shuffle.isPlanned && !shuffle.wasRead
    val isUsed = ended.exists(_.wroteTo.isEmpty) || later.exists(isBeyondRecall) || record.isPlanned && !record.plan.hasRoomFor(run)
    if (isUsed) Some(false)
    else if (busy.nonEmpty) {
      busy.flatMap(_.running).foreach(_.killIfOutdated())
      None
    } else if ((record :: later.toList).exists(it => tasks.isCached(it.shuffle))) Some(false)
    else {
      later.foreach(giveUp)
      admit(record, run, ended.toSet)
      Some(true)
    }
  }

  private def giveUp(record: Record): Unit = {
    tracker.unregisterAllMapAndMergeOutput(record.shuffle)
    record.claims = Nil
    record.changedAt = tracker.getEpoch
  }

  private def admit(record: Record, run: Run, undone: Set[Reader]): Unit = {
    record.claims = record.claims.filterNot { case (reader, _) => reader.hasFailed || undone(reader) }
    record.sums(run.map) = None
    record.unlike += run.map
    record.changedAt = tracker.getEpoch
    if (record.isPlanned) {
      record.plan.replace(run)
      record.chosen(run.map) = run.sum
    } else {
      record.plan.forget()
      record.chosen -= run.map
    }
  }
}

private object Reruns {
  def refusal: SparkException = new SparkException(
    "A map task ran again, and gave other rows or placed them differently than in an output that has been used. " +
      "Rows would be lost or repeated. Discard what the job has written, and build its query anew.")
}
