package org.apache.spark.shuffle.keelring

import java.util.concurrent.ConcurrentHashMap

import org.apache.spark.SparkConf
import org.apache.spark.shuffle.IndexShuffleBlockResolver
import org.apache.spark.util.collection.OpenHashSet

/** Spark's resolver of files, which notes in `migrated` those that a decommissioned executor has sent. */
private class Resolver(conf: SparkConf, migrated: ConcurrentHashMap[Int, OpenHashSet[Long]])
    extends IndexShuffleBlockResolver(conf, null, migrated)
