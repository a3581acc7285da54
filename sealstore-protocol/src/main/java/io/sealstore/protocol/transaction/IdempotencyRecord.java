package io.sealstore.protocol.transaction;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sealstore.Key;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The value of the record that stands for an idempotency key. A transaction reads and writes it
 * like any other, so two with the same key conflict, and its version is the position of the one
 * that committed. The records lie in a fixed set of partitions, where they can be listed by prefix.
 *
 * <pre>
 * value = u8 1, i64 clientMillis
 *       | u8 2, u8 flags, [1: i64 fingerprint], [2: result]
 * </pre>
 *
 * A record of version 2 has an expiry time. Numbers are big-endian.
 */
public record IdempotencyRecord(OptionalLong fingerprint, byte @Nullable [] result) {
  public static final int PARTITION_COUNT = 256;

  private static final String TABLE_NAME = "idempotency";
  private static final byte FORMAT_VERSION = 2;
  private static final int HAS_FINGERPRINT = 1;
  private static final int HAS_RESULT = 2;
  private static final long VERSION_1_LIFETIME_MILLIS = Duration.ofHours(24).toMillis();

  public static Key createKey(String idempotencyKey) {
    byte[] sortKey = idempotencyKey.getBytes(UTF_8);
    var checksum = new CRC32C();
    checksum.update(sortKey);
    return createKey((int) (checksum.getValue() % PARTITION_COUNT), sortKey);
  }

  private static Key createKey(int partition, byte[] sortKey) {
    return Key.ofSystemTable(TABLE_NAME, Integer.toString(partition).getBytes(UTF_8), sortKey);
  }

  /** Returns the first key of each partition. */
  public static List<Key> listPartitions() {
    return IntStream.range(0, PARTITION_COUNT)
        .mapToObj(index -> createKey(index, new byte[0]))
        .toList();
  }

  /**
   * Returns whether {@code value} has version 1 and is older than that version's fixed lifetime.
   */
  public static boolean isExpiredVersion1(byte[] value, long nowMillis) {
    return value.length == 1 + Long.BYTES
        && value[0] == 1
        && ByteBuffer.wrap(value).getLong(1) < nowMillis - VERSION_1_LIFETIME_MILLIS;
  }

  public static IdempotencyRecord decodeValue(byte[] value) {
    ByteBuffer input = ByteBuffer.wrap(value);
    byte version = input.get();
    if (version != 1 && version != FORMAT_VERSION) {
      throw new IllegalStateException("an idempotency record has the unknown version=" + version);
    }
    int flags = version == 1 ? 0 : input.get();
    OptionalLong fingerprint =
        (flags & HAS_FINGERPRINT) != 0 ? OptionalLong.of(input.getLong()) : OptionalLong.empty();
    return new IdempotencyRecord(
        fingerprint,
        (flags & HAS_RESULT) != 0
            ? Arrays.copyOfRange(value, input.position(), value.length)
            : null);
  }

  public byte[] encodeValue() {
    int flags = (fingerprint.isPresent() ? HAS_FINGERPRINT : 0) | (result != null ? HAS_RESULT : 0);
    ByteBuffer output =
        ByteBuffer.allocate(
            2 + (fingerprint.isPresent() ? Long.BYTES : 0) + (result == null ? 0 : result.length));
    output.put(FORMAT_VERSION).put((byte) flags);
    fingerprint.ifPresent(output::putLong);
    return (result == null ? output : output.put(result)).array();
  }
}
