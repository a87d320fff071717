package org.apache.spark.shuffle.keelring

import java.util.UUID

/**
 * The bands of [[Index]]es that this JVM has used last. Reduce tasks run in the order of their partitions,
 * so the next ones need the same bands. A parcel never changes, so no band can be out of date.
 */
private object BandCache {
  /** The parcel is given by the text of its reference, or by its file's name. Another context may use the same text. */
  case class Key(context: UUID, parcel: String, band: Int)

  val bytesMax: Long = Runtime.getRuntime.maxMemory / 64

  /** About what a key, its text and the map's entry take. */
  private val OverheadBytes = 192

  private val bands = new java.util.LinkedHashMap[Key, Array[Byte]](1024, 0.75f, true)
  private var held = 0L

  def bytes: Long = synchronized(held)

  /** Gives null for a band that is not there. */
  def getAll(keys: Array[Key]): Array[Array[Byte]] = synchronized(keys.map(bands.get))

  def put(key: Key, band: Array[Byte]): Unit = synchronized {
    if (bands.put(key, band) == null) held += OverheadBytes + band.length
    shrinkTo(bytesMax)
  }

  def shrinkTo(most: Long): Unit = synchronized {
    val oldest = bands.values.iterator
    while (held > most) {
      held -= OverheadBytes + oldest.next().length
      oldest.remove()
    }
  }
}
