package org.apache.spark.shuffle.keelring

import java.io.IOException
import java.nio.file.{Files, Paths}

import org.apache.spark.SparkConf
import org.apache.spark.util.Utils

/** The jar's native library. Java loads one only from a file, in a directory that is not mounted `noexec`. */
private object Library {
  private val Name = s"/keelring/linux-${System.getProperty("os.arch")}/libkeelring_spark.so"

  private var isLoaded = false

  /** Gives the reason and its cure if the library cannot be loaded. */
  def load(conf: SparkConf): Option[String] = synchronized {
    if (isLoaded) None
    else if (getClass.getResource(Name) == null) Some(s"the jar has no $Name; build it on such a machine")
    else {
      val directories = System.getProperty("java.io.tmpdir") +: Utils.getOrCreateLocalRootDirs(conf) :+ System.getProperty("user.dir")
      val failures = directories.iterator.map(loadIn).takeWhile(_.nonEmpty).toList.flatten
      isLoaded = failures.size < directories.length
      if (isLoaded) None
      else Some(
        "its native library cannot be loaded. Point java.io.tmpdir or spark.local.dir at a writable directory that is not " +
          s"mounted noexec, and build the jar on the oldest Linux of your nodes (${failures.mkString("; ")})")
    }
  }

  private def loadIn(directory: String): Option[String] =
    try {
      val copy = Files.createTempFile(Paths.get(directory).toAbsolutePath, "keelring", ".so")
      try {
        Utils.copyStream(getClass.getResourceAsStream(Name), Files.newOutputStream(copy), closeStreams = true)
        System.load(copy.toString)
      } finally Files.delete(copy)
      None
    } catch {
      case error @ (_: IOException | _: UnsatisfiedLinkError) => Some(error.toString)
    }
}
