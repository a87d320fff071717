package org.apache.spark.shuffle.keelring

import java.io.DataInputStream
import java.nio.ByteBuffer
import java.security.SecureRandom
import java.util.zip.CRC32C
import javax.crypto.Cipher
import javax.crypto.spec.{IvParameterSpec, SecretKeySpec}

import net.jpountz.lz4.LZ4Factory

import org.apache.spark.SparkEnv
import org.apache.spark.sql.catalyst.expressions.XXH64

/**
 * A frame has whole rows of one partition, each after its length. It may be compressed, and then encrypted.
 *
 * {{{
 * the payload's length, the rows' length, the payload's CRC, a hash of these and of the map's id: 4 bytes each
 * the payload: with encryption an initialisation vector, and then the rows, compressed if that is shorter
 * }}}
 */
private object Frames {
  val Transformation = "AES/CTR/NoPadding"

  private val HeaderBytes = 16
  private val VectorBytes = 16

  /** After rows that shrink by less than a quarter, up to so many frames are not compressed, unless the pool is behind. */
  private val SkippedMax = 63

  private lazy val lz4 = LZ4Factory.fastestInstance
  private lazy val random = new SecureRandom

  def crc(bytes: Array[Byte], from: Int, count: Int): Int = {
    val sum = new CRC32C
    sum.update(bytes, from, count)
    sum.getValue.toInt
  }

  private def hash(map: Long, stored: Int, raw: Int, sum: Int): Int =
    XXH64.hashLong(stored.toLong << 32 | raw & 0xffffffffL, map << 32 ^ sum).toInt

  private def atLeast(bytes: Array[Byte], count: Int) =
    if (bytes.length >= count) bytes else new Array[Byte](math.max(count, math.min(2L * count, 80 << 10).toInt))

  /** Spark's cipher and the application's key, if `spark.io.encryption.enabled` is set. */
  private class Crypto(key: Array[Byte]) {
    private val cipher = Cipher.getInstance(Transformation)
    private val secret = new SecretKeySpec(key, "AES")

    /** The vector is the start of `payload`. */
    def begin(mode: Int, payload: Array[Byte]): Cipher = {
      cipher.init(mode, secret, new IvParameterSpec(payload, 0, VectorBytes))
      cipher
    }
  }

  private def newCrypto() = SparkEnv.get.securityManager.getIOEncryptionKey().map(new Crypto(_)).orNull

  class Encoder(out: Upload, map: Long, compresses: Boolean) {
    private val crypto = newCrypto()
    private val header = ByteBuffer.allocate(HeaderBytes)
    private val vector = new Array[Byte](VectorBytes)
    private var packed, secret = Array.emptyByteArray
    private var pause, toSkip = 0

    def write(rows: Array[Byte], raw: Int): Unit = {
      var (payload, stored) = (rows, raw)
      if (toSkip > 0 && !out.isBehind) toSkip -= 1
      else if (compresses) {
        packed = atLeast(packed, lz4.fastCompressor.maxCompressedLength(raw))
        val count = lz4.fastCompressor.compress(rows, 0, raw, packed, 0, packed.length)
        pause = if (count > raw - raw / 4) math.min(2 * pause + 1, SkippedMax) else 0
        toSkip = pause
        if (count < raw) { payload = packed; stored = count }
      }
      if (crypto != null) {
        secret = atLeast(secret, VectorBytes + stored)
        random.nextBytes(vector)
        System.arraycopy(vector, 0, secret, 0, VectorBytes)
        stored = VectorBytes + crypto.begin(Cipher.ENCRYPT_MODE, secret).doFinal(payload, 0, stored, secret, VectorBytes)
        payload = secret
      }
      val sum = crc(payload, 0, stored)
      header.clear().putInt(stored).putInt(raw).putInt(sum).putInt(hash(map, stored, raw, sum))
      out.write(header.array, 0, HeaderBytes)
      out.write(payload, 0, stored)
    }
  }

  class Decoder(in: DataInputStream) {
    private val crypto = newCrypto()
    private val header = ByteBuffer.allocate(HeaderBytes)
    private var older, packed, secret = Array.emptyByteArray

    /** The rows of the last frame. Those of the frame before it are still intact. */
    var rows: Array[Byte] = Array.emptyByteArray
    var raw = 0

    /** Reads a frame of at most `limit` bytes, and gives its size, or -1 if it is damaged. */
    def read(map: Long, limit: Long): Long = {
      if (limit < HeaderBytes) return -1
      in.readFully(header.array)
      val (stored, sum) = (header.getInt(0), header.getInt(8))
      val isSound = header.getInt(12) == hash(map, stored, header.getInt(4), sum)
      if (!isSound || stored < 0 || stored > limit - HeaderBytes) return -1
      raw = header.getInt(4)
      val next = atLeast(older, raw)
      older = rows
      rows = next

      val count = if (crypto == null) stored else stored - VectorBytes
      if (count < raw) packed = atLeast(packed, count)
      if (crypto != null) secret = atLeast(secret, stored)
      val plain = if (count < raw) packed else rows
      val payload = if (crypto == null) plain else secret
      in.readFully(payload, 0, stored)
      if (crc(payload, 0, stored) != sum) return -1
      if (crypto != null) crypto.begin(Cipher.DECRYPT_MODE, secret).doFinal(secret, VectorBytes, count, plain, 0)
      if (count < raw && lz4.safeDecompressor.decompress(packed, 0, count, rows, 0, raw) != raw) return -1
      HeaderBytes.toLong + stored
    }
  }
}
