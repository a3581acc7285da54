package io.sealstore.protocol;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/** The hash functions of keys. They are part of the log format (rule 8). */
public final class KeyHashes {
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  /** Odd, so that multiplication is a bijection. */
  private static final long PARTITION_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** The inverse of {@link #PARTITION_MULTIPLIER} modulo 2^64. */
  private static final long INVERSE_MULTIPLIER = 0xF1DE83E19937733DL;

  private KeyHashes() {}

  /** Hashes the part of an encoded key that precedes its sort key. */
  public static long hashPartition(byte[] encodedKey, int sortKeyOffset) {
    return hashPartition(encodedKey, 0, sortKeyOffset);
  }

  /** Hashes the first {@code prefixSize} bytes of the encoded key at {@code keyOffset}. */
  public static long hashPartition(byte[] bytes, int keyOffset, int prefixSize) {
    return HASHER.hashBytesToLong(bytes, keyOffset, prefixSize);
  }

  /** Hashes the key whose sort key is the given part of {@code bytes}. */
  public static long hashKey(long partitionHash, byte[] bytes, int sortKeyOffset, int sortKeySize) {
    return partitionHash * PARTITION_MULTIPLIER
        + HASHER.hashBytesToLong(bytes, sortKeyOffset, sortKeySize);
  }

  /** Returns the partition hash of the key that has {@code keyHash} and an empty sort key. */
  public static long recoverPartitionHash(long keyHash) {
    return (keyHash - hashKey(0, new byte[0], 0, 0)) * INVERSE_MULTIPLIER;
  }
}
