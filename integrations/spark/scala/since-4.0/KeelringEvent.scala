package org.apache.spark.scheduler

import scala.concurrent.{ExecutionContext, Promise}

/** No event of Spark's scheduler carries code, so this cancels a tag that no job has, and acts on the answer. */
private[scheduler] object KeelringEvent {
  def running(work: Runnable): DAGSchedulerEvent = {
    val event = JobTagCancelled("keelring-no-such-job", None, Some(Promise()))
    event.cancelledJobs.get.future.foreach(_ => work.run())(ExecutionContext.parasitic)
    event
  }
}
