package org.apache.spark.shuffle.keelring

import java.util.BitSet

import scala.collection.mutable
import scala.concurrent.{ExecutionContext, Future}

import org.apache.spark.{MapOutputTrackerMaster, SparkException}
import org.apache.spark.scheduler.{KeelringTasks, WatchedTask}
import org.apache.spark.util.ThreadUtils

/** What a [[RowDigest]] has found in one run of a map task. The output's id is that of the task. */
private case class Run(map: Int, output: Long, sum: Long, rows: Long, filled: BitSet)

/** What becomes of a [[Run]]. These travel in messages. */
private object Verdict {
  val Admitted = "admitted"
  val Refused = "refused"
  val Needless = "needless"
  val AskAgain = "ask again"
}

/**
 * The driver's records of all shuffles, by which no answer has rows of two unlike runs of a map task.
 *
 * Each map task tells its [[Run]] before it has an output, and each reader makes a claim before it has a row.
 * [[CacheReaders]] count as readers too. [[LostCaches]] has the outputs of a lost cached block repeated, so that they are judged here.
 * A run with another sum is admitted only if all that came of the earlier runs can be undone:
 *
 *  1. It waits until the tasks that have a claim on its output have ended. Nothing comes of one that has failed.
 *  2. If such a task has made a map output, that whole shuffle must be given up, and so its readers count too.
 *  3. It is refused if any of these readers has made a result, or if Spark's cache has rows of any of these shuffles.
 *     So it is if it repeats the output of a lost cached block, and [[CacheResults]] has that block's earlier rows.
 *  4. Otherwise Spark is told that the later shuffles' outputs are lost, and makes them again.
 *
 * Spark keeps the admitted run that ends last, however late that is. So the readers of a map task with unlike runs
 * must also agree on the run that they have found.
 *
 * A program may drop a shuffle and run it again, which is no fault. That begins a new record. Unless its sums are those of
 * the earlier record, its rows may not complete what that has left: a cached RDD, a later shuffle, or a running job's result.
 */
private class Reruns(tracker: MapOutputTrackerMaster, tasks: KeelringTasks) {
  private implicit val sameThread: ExecutionContext = ThreadUtils.sameThread

  /** A task that has made a claim. */
  private class Reader(watch: WatchedTask) {
    /** This is empty once the scheduler has dealt with the task's end. */
    var running = Option(watch)
    var hasFailed = false
    val stage: Int = watch.stage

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
    var wasRead, isDropped, isEmptied = false

    /** What the tasks have made that may have got its rows from the cache: a shuffle, or None for a result. */
    var madeFromCache = Set.empty[Option[Record]]

    /** The RDDs whose lost blocks it was made from, each with the first task after the last loss. */
    var lostInputs = Map.empty[Int, Long]

    /** The shuffle's dropped records of which something may be left. */
    var earlier = List.empty[Record]

    /** Once this record is dropped, the persisted RDDs that may have its rows. */
    var caches = Set.empty[Int]

    /** Spark's epoch when the outputs last changed. A task of an earlier one may know the old outputs. */
    var changedAt = Long.MinValue

    val plan = new Plan

    def readers(maps: Range => Boolean): List[Reader] = claims.collect { case (reader, range) if !reader.hasFailed && maps(range) => reader }

    /** All that tasks have made of its rows. */
    def made(maps: Range => Boolean): Set[Option[Record]] = madeFromCache ++ readers(maps).filter(_.running.isEmpty).map(_.wroteTo)

    /** Of the ended readers that nothing tells apart, one stands for all. Call it between events. */
    def mergeClaims(): Unit = {
      val seen = mutable.Set.empty[(Option[Int], Option[Record], Int, Int)]
      claims = claims.filter { case (reader, maps) =>
        reader.running.nonEmpty || !reader.hasFailed && {
          reader.wroteTo = reader.wroteTo.map(standIn)
          seen.add((Some(reader.stage).filter(tasks.hasStage), reader.wroteTo, maps.start, maps.end))
        }
      }
    }

    def forgetReaders(): Unit = {
      claims = Nil
      madeFromCache = Set.empty
    }

    /** The earlier records, but for those that are proved to have had the same rows. */
    def unlikeEarlier: List[Record] = {
      def sumOf(record: Record, map: Long) = record.sums.get(map).flatten.orElse(record.chosen.get(map))
      earlier.filterNot(old => old.sums.keysIterator.forall(map => sumOf(old, map).exists(sumOf(this, map).contains)))
    }

    def isPlanned: Boolean = plan.jobs.exists(tasks.hasEnded)
  }

  private val records = mutable.LongMap.empty[Record]
  private val running = mutable.LongMap.empty[Reader]

  /** In what tasks have made, this stands for all records that have been emptied. */
  private val emptied = new Record(-1)
  empty(emptied)

  private val cacheReaders = new CacheReaders(tasks, (sources, target) => synchronized {
    for (record <- sources.map(recordOf); each <- record :: record.earlier.filter(_.caches.nonEmpty)) each.madeFromCache += target.map(recordOf)
  })
  private val outdated = new OutdatedOutputs(tracker, tasks, shuffle => synchronized(recordOf(shuffle).changedAt = tracker.getEpoch))
  private val attempts = new StageAttempts(tasks)
  private val lostCaches =
    new LostCaches(tracker, tasks, outdated, attempts, (shuffle, rdd, next) => synchronized(recordOf(shuffle).lostInputs += rdd -> next))
  private val cacheResults = new CacheResults
  Seq(cacheReaders, cacheResults, outdated, attempts, lostCaches).foreach(tasks.listen)

  private def standIn(record: Record): Record = if (record.isEmptied) emptied else record

  private def recordOf(shuffle: Int): Record = records.getOrElseUpdate(shuffle, new Record(shuffle))

  /** Gives a [[Verdict]]. */
  def judge(shuffle: Int, run: Run): Future[String] = {
    val (record, isSame) = synchronized {
      val record = recordOf(shuffle)
      record.runs((run.map, run.output)) = run.sum
      running.get(run.output).foreach(_.wroteTo = Some(record))
      if (!record.sums.contains(run.map)) record.plan.addFirst(run)
      (record, record.sums.getOrElseUpdate(run.map, Some(run.sum)).contains(run.sum))
    }
    // The scheduler gets to this before it hears of the task's end.
    tasks.betweenEvents(record.plan.jobs ++= tasks.plannersOf(shuffle))
    if (isSame) Future.successful(Verdict.Admitted)
    else afterEnds(if (tasks.watch(run.output).forall(_.isNeedless)) Verdict.Needless else judgeUnlike(record, run))
  }

  /** If the claim is granted, this gives those of its map tasks that have had unlike runs. */
  def grant(shuffle: Int, task: Long, maps: Range): Future[Option[Array[Int]]] = outdated.settled.flatMap { _ =>
    if (synchronized(recordOf(shuffle).unlikeEarlier.isEmpty)) Future.successful(grantNow(shuffle, task, maps))
    else afterEnds(grantNow(shuffle, task, maps))
  }

  private def grantNow(shuffle: Int, task: Long, maps: Range): Option[Array[Int]] = synchronized {
    val record = recordOf(shuffle)
    for (watch <- tasks.watch(task) if watch.epoch >= record.changedAt) yield {
      record.unlikeEarlier.foreach(keepApart(_, task, watch))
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

  /** Keeps a task from adding its rows to what an unlike, dropped run has left. */
  private def keepApart(old: Record, task: Long, watch: WatchedTask): Unit = {
    for (cache <- old.caches & cacheReaders.cachesOf(watch); blocks = tasks.areCached(cache)) {
      if (blocks.contains(true)) { if (blocks.contains(false)) throw Reruns.refusal }
      // No block is left, but this stage's finished tasks may have read some.
      else if (cacheResults.hasBegun(watch.stage)) throw Reruns.refusal
      else old.caches -= cache
    }
    watch.shuffle.map(recordOf) match {
      case None => if (old.readers(_ => true).exists(_.stage == watch.stage)) throw Reruns.refusal
      case target @ Some(later) =>
        def isIn(reader: Reader) = reader.wroteTo == target || reader.running.exists(_.shuffle == watch.shuffle)
        if (old.madeFromCache(target) || old.readers(_ => true).exists(isIn)) {
          outdated.add(later.shuffle, Dependencies.of(later.shuffle).get.rdd.partitions.indices, task)
          old.madeFromCache -= target
          old.claims = old.claims.filterNot { case (reader, _) => isIn(reader) }
        }
    }
  }

  def drop(shuffle: Int): Unit = if (Dependencies.of(shuffle).isEmpty) synchronized(forget(shuffle)) else {
    val caches = tasks.cachesOf(shuffle)
    synchronized {
      for (old <- records.remove(shuffle); record = recordOf(shuffle)) {
        old.isDropped = true
        if (old.wasRead) old.caches = caches -- old.earlier.flatMap(_.caches)
        old.runs.clear()
        record.earlier = old :: old.earlier
        old.earlier = Nil
        afterEnds {
          for (each <- record.earlier) each.caches &= caches
          val (kept, gone) = record.earlier.partition(hasLeftSomething)
          record.earlier = kept
          gone.foreach(empty)
        }
      }
    }
  }

  private def hasLeftSomething(old: Record): Boolean =
    old.caches.nonEmpty || old.made(_ => true).flatten.exists(!_.isDropped) ||
      old.readers(_ => true).exists(reader => reader.running.nonEmpty || tasks.hasStage(reader.stage))

  /** Only a shuffle whose dependency is garbage can never run again. */
  private def forget(shuffle: Int): Unit = for (record <- records.remove(shuffle)) (record :: record.earlier).foreach(empty)

  /** The readers of the shuffles that this one was made from still refer to its record. */
  private def empty(record: Record): Unit = {
    record.isDropped = true
    record.isEmptied = true
    record.earlier = Nil
    record.forgetReaders()
    record.runs.clear()
  }

  /** Lets go of the tasks that have ended. A task may also outlive its shuffle, and so begin a new record of it. */
  def tidy(): Unit = synchronized {
    records.keys.map(_.toInt).filter(Dependencies.of(_).isEmpty).toList.foreach(forget)
    for (record <- records.values; each <- record :: record.earlier) {
      each.madeFromCache = each.madeFromCache.map(_.map(standIn))
    }
    if (running.nonEmpty) afterEnds(for (record <- records.values; each <- record :: record.earlier) each.mergeClaims())
  }

  /** Takes note of the readers that have ended, and then runs `work`. By then Spark has registered their outputs. */
  private def afterEnds[T](work: => T): Future[T] =
    tasks.betweenEvents {
      for ((task, reader) <- synchronized(running.toList); watch <- reader.running; hasSucceeded <- watch.outcome) yield task -> hasSucceeded
    }.flatMap(ends => tasks.afterListeners.map(_ => ends)).flatMap { ends =>
      tasks.betweenEvents(synchronized {
        for ((task, hasSucceeded) <- ends; reader <- running.remove(task)) {
          reader.running = None
          reader.hasFailed = !hasSucceeded
        }
        work
      })
    }

  private def judgeUnlike(record: Record, run: Run): String = {
    val later = mutable.LinkedHashSet.empty[Record]
    var made = record.made(_.contains(run.map))
    var hasResult = record.lostInputs.exists { case (rdd, floor) => cacheResults.hasAny(rdd, floor) }
    while (made.nonEmpty) {
      hasResult ||= made(None)
      made = made.flatten.filter(later.add).flatMap(_.made(_ => true))
    }
    val all = record :: later.toList
    val (busy, ended) = (record.readers(_.contains(run.map)) ++ later.flatMap(_.readers(_ => true))).partition(_.running.nonEmpty)
    val busyOnCaches = all.flatMap(it => cacheReaders.runningOn(it.shuffle))
    // If a plan has left a shuffle out, nobody would check that shuffle's new rows against the plan.
    def isBeyondRecall(shuffle: Record) = shuffle.isDropped || shuffle.isPlanned && !shuffle.wasRead
    if (hasResult || later.exists(isBeyondRecall) || record.isPlanned && !record.plan.hasRoomFor(run)) Verdict.Refused
    else if (busy.nonEmpty || busyOnCaches.nonEmpty) {
      (busy.flatMap(_.running) ++ busyOnCaches.flatMap(tasks.watch)).foreach(_.killIfOutdated())
      Verdict.AskAgain
    } else if (all.exists(it => tasks.cachesOf(it.shuffle).exists(tasks.areCached(_).contains(true)))) Verdict.Refused
    else {
      later.foreach(giveUp)
      admit(record, run, ended.toSet)
      Verdict.Admitted
    }
  }

  private def giveUp(record: Record): Unit = {
    tracker.unregisterAllMapAndMergeOutput(record.shuffle)
    record.forgetReaders()
    record.changedAt = tracker.getEpoch
  }

  private def admit(record: Record, run: Run, undone: Set[Reader]): Unit = {
    record.claims = record.claims.filterNot { case (reader, _) => reader.hasFailed || undone(reader) }
    record.madeFromCache = Set.empty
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
