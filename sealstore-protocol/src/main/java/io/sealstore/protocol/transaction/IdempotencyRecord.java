package io.sealstore.protocol.transaction;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sealstore.Key;
import java.nio.ByteBuffer;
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
 *       | u8 (flags:4, 2:4), [1: u40 fingerprint], [2: result]
 *       | u8 3
 *       | u8 (flags:4, 4:4), [1: u40 fingerprint], u8 cause, [2: result]
 * </pre>
 *
 * A record of version 2 has an expiry time. Numbers are big-endian. With 40 bits of fingerprint,
 * the record of a key of 36 characters fits a block of 72 bytes.
 *
 * <p>A value of version 3 is a stored fence, which leaves the key unused, except for a call without
 * an id. A value of version 4 is a stored refusal.
 *
 * @param refusal why the request was refused, or null if it has applied
 */
public record IdempotencyRecord(
    OptionalLong fingerprint, byte @Nullable [] result, @Nullable RefusalCause refusal) {
  /** How the call ended that stored a refusal. The ordinal is stored. */
  public enum RefusalCause {
    NO_WRITES,
    EXCEPTION,
    CONDITION_FAILED,
    OUT_OF_BOUNDS,
    CONFLICT,
    CANCELLED,
    SNAPSHOT_TOO_OLD,
    INVALID_REQUEST
  }

  public static final int PARTITION_COUNT = 256;

  /** Never has a record, and is in no change feed. Its delete only makes a commit a deletion. */
  public static final Key ABSENT_KEY = Key.ofSystemTable("absent", new byte[0], new byte[0]);

  private static final String TABLE_NAME = "idempotency";
  private static final List<Key> PARTITIONS =
      IntStream.range(0, PARTITION_COUNT)
          .mapToObj(index ->
              Key.ofSystemTable(TABLE_NAME, Integer.toString(index).getBytes(UTF_8), new byte[0]))
          .toList();
  private static final byte FORMAT_VERSION = 2;
  private static final byte FENCE_VERSION = 3;
  private static final byte REFUSAL_VERSION = 4;
  private static final int VERSION_MASK = 0xF;
  private static final int HAS_FINGERPRINT = 0x10;
  private static final int HAS_RESULT = 0x20;
  private static final int FINGERPRINT_BYTES = 1 + Integer.BYTES;
  private static final int FINGERPRINT_BITS = FINGERPRINT_BYTES * Byte.SIZE;

  /** Reduces {@code fingerprint} to the bits that are stored. */
  public IdempotencyRecord(
      OptionalLong fingerprint, byte @Nullable [] result, @Nullable RefusalCause refusal) {
    this.fingerprint = foldFingerprint(fingerprint);
    this.result = result;
    this.refusal = refusal;
  }

  /** Creates the record of a request that has applied. */
  public IdempotencyRecord(OptionalLong fingerprint, byte @Nullable [] result) {
    this(fingerprint, result, null);
  }

  public static Key createKey(String idempotencyKey) {
    byte[] sortKey = idempotencyKey.getBytes(UTF_8);
    var checksum = new CRC32C();
    checksum.update(sortKey);
    return PARTITIONS.get((int) (checksum.getValue() % PARTITION_COUNT)).withSortKey(sortKey);
  }

  /** Returns the first key of each partition. */
  public static List<Key> listPartitions() {
    return PARTITIONS;
  }

  /** Returns the value of a stored fence. */
  public static byte[] encodeFence() {
    return new byte[] {FENCE_VERSION};
  }

  /** Returns whether {@code value}, of the record of an idempotency key, is a fence. */
  public static boolean isFence(byte[] value) {
    return value.length == 1 && value[0] == FENCE_VERSION;
  }

  /** Returns whether the record with {@code key} and {@code value}, of any table, is a fence. */
  public static boolean isFence(Key key, byte[] value) {
    return isFence(value) && key.getTable().equals(createKey("").getTable());
  }

  /** Returns whether {@code record}, that of an idempotency key, holds a request's outcome. */
  public static boolean isOutcome(VersionedValue record) {
    return record.isPresent() && !isFence(record.value());
  }

  /** Decodes a value that is not a fence. */
  @SuppressWarnings("EnumOrdinal") // The order of the constants is part of the format.
  public static IdempotencyRecord decodeValue(byte[] value) {
    ByteBuffer input = ByteBuffer.wrap(value);
    byte flags = input.get();
    int version = flags & VERSION_MASK;
    if (version != 1 && version != FORMAT_VERSION && version != REFUSAL_VERSION) {
      throw new IllegalStateException("an idempotency record has the unknown version=" + version);
    }
    OptionalLong fingerprint =
        (flags & HAS_FINGERPRINT) != 0
            ? OptionalLong.of(
                Byte.toUnsignedLong(input.get()) << Integer.SIZE
                    | Integer.toUnsignedLong(input.getInt()))
            : OptionalLong.empty();
    RefusalCause refusal = version == REFUSAL_VERSION ? RefusalCause.values()[input.get()] : null;
    return new IdempotencyRecord(
        fingerprint,
        (flags & HAS_RESULT) != 0
            ? Arrays.copyOfRange(value, input.position(), value.length)
            : null,
        refusal);
  }

  @SuppressWarnings("EnumOrdinal") // The order of the constants is part of the format.
  public byte[] encodeValue() {
    int flags = (fingerprint.isPresent() ? HAS_FINGERPRINT : 0) | (result != null ? HAS_RESULT : 0);
    ByteBuffer output =
        ByteBuffer.allocate(
            1
                + (fingerprint.isPresent() ? FINGERPRINT_BYTES : 0)
                + (refusal == null ? 0 : 1)
                + (result == null ? 0 : result.length));
    output.put((byte) (flags | (refusal == null ? FORMAT_VERSION : REFUSAL_VERSION)));
    fingerprint.ifPresent(bits -> output.put((byte) (bits >>> Integer.SIZE)).putInt((int) bits));
    if (refusal != null) {
      output.put((byte) refusal.ordinal());
    }
    return (result == null ? output : output.put(result)).array();
  }

  /** Returns whether this record and a repeat both have a fingerprint, and those differ. */
  public boolean isOfOtherRequest(OptionalLong repeatFingerprint) {
    return fingerprint.isPresent()
        && repeatFingerprint.isPresent()
        && !fingerprint.equals(foldFingerprint(repeatFingerprint));
  }

  private static OptionalLong foldFingerprint(OptionalLong fingerprint) {
    if (fingerprint.isEmpty()) {
      return fingerprint;
    }
    long bits = fingerprint.getAsLong();
    return OptionalLong.of((bits ^ (bits >>> FINGERPRINT_BITS)) & ((1L << FINGERPRINT_BITS) - 1));
  }
}
