package org.apache.spark.shuffle.keelring

import org.apache.spark.SparkConf
import org.apache.spark.shuffle.IndexShuffleBlockResolver
import org.apache.spark.util.collection.OpenHashSet

/** This version of Spark keeps no list of the files that a decommissioned executor has sent. */
private class Resolver(conf: SparkConf, migrated: java.util.Map[Int, OpenHashSet[Long]]) extends IndexShuffleBlockResolver(conf, null)
