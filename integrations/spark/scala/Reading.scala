package org.apache.spark.shuffle.keelring

import org.apache.spark.TaskContext
import org.apache.spark.util.{TaskCompletionListener, TaskFailureListener}

/**
 * What must be done when a reader ends, or its task fails. Spark keeps a listener until the task ends, and one
 * task may read thousands of partitions in turn. So this lets go of its reader as soon as that has ended.
 */
private class Reading(context: TaskContext) extends TaskCompletionListener with TaskFailureListener {
  @volatile var atEnd, atFailure = Reading.Nothing

  context.addTaskCompletionListener(this)
  context.addTaskFailureListener(this)

  def end(): Unit = synchronized {
    val work = atEnd
    atEnd = Reading.Nothing
    atFailure = Reading.Nothing
    work()
  }

  override def onTaskCompletion(context: TaskContext): Unit = end()

  override def onTaskFailure(context: TaskContext, error: Throwable): Unit = atFailure()
}

private object Reading {
  private val Nothing = () => ()
}
