package org.apache.spark.shuffle.keelring

import java.lang.ref.WeakReference
import java.util.concurrent.ConcurrentHashMap

import org.apache.spark.ShuffleDependency

/** Each shuffle's dependency on the driver, until that is garbage. Spark's cleaner then drops the shuffle. */
private object Dependencies {
  private val all = new ConcurrentHashMap[Int, WeakReference[ShuffleDependency[_, _, _]]]

  def add(shuffle: Int, dependency: ShuffleDependency[_, _, _]): Unit = {
    if (shuffle % 256 == 0) all.values.removeIf(_.refersTo(null))
    all.put(shuffle, new WeakReference(dependency))
  }

  def alive: List[ShuffleDependency[_, _, _]] = {
    val found = List.newBuilder[ShuffleDependency[_, _, _]]
    all.values.forEach(it => found ++= Option(it.get))
    found.result()
  }

  /** The next context of this JVM uses the same numbers. */
  def clear(): Unit = all.clear()

  def of(shuffle: Int): Option[ShuffleDependency[_, _, _]] =
    Option(all.get(shuffle)).flatMap[ShuffleDependency[_, _, _]](it => Option(it.get))
}
