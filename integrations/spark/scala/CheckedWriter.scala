package org.apache.spark.shuffle.keelring

import scala.annotation.tailrec
import scala.concurrent.duration.{Deadline, DurationInt}

import org.apache.spark.{SparkException, TaskContext, TaskKilledException}
import org.apache.spark.scheduler.MapStatus
import org.apache.spark.shuffle.ShuffleWriter
import org.apache.spark.util.CompletionIterator

/** Fails a map task after its last row, and so before it has an output, unless the driver's [[Reruns]] admit its sum. */
private class CheckedWriter[K, V](writer: ShuffleWriter[K, V], digest: RowDigest, context: TaskContext, ask: () => String)
    extends ShuffleWriter[K, V] {
  override def write(rows: Iterator[Product2[K, V]]): Unit = {
    val summed = rows.map { row => digest.add(row._1, row._2); row }
    writer.write(CompletionIterator[Product2[K, V], Iterator[Product2[K, V]]](summed, if (!digest.needsReadBack) check()))
    if (digest.needsReadBack) {
      digest.readBack(getPartitionLengths())
      check()
    }
  }

  override def getPartitionLengths(): Array[Long] = writer.getPartitionLengths()

  override def stop(success: Boolean): Option[MapStatus] = writer.stop(success)

  @tailrec
  private def check(deadline: Deadline = CheckedWriter.Patience.fromNow): Unit = {
    // A kill may have ended the rows early.
    context.killTaskIfInterrupted()
    ask() match {
      case Verdict.Admitted =>
      case Verdict.Refused => throw Reruns.refusal
      case Verdict.Needless => throw new TaskKilledException("Spark does not need this attempt, which gave other rows than an earlier one")
      case _ if deadline.isOverdue() =>
        throw new SparkException(s"A map task gave other rows than before, and the readers of those have not ended in ${CheckedWriter.Patience}.")
      case _ =>
        Thread.sleep(200)
        check(deadline)
    }
  }
}

private object CheckedWriter {
  /** The readers that a task waits for are the job's own tasks, which may be long. */
  private val Patience = 10.minutes
}
