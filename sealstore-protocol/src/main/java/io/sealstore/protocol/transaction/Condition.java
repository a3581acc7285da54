package io.sealstore.protocol.transaction;

import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.protocol.codec.Varint;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A requirement on the state at the position of a commit. A {@link Kind} names the fields that it
 * uses.
 *
 * @param key of the record, or any key in the partition of the range
 */
public record Condition(
    Kind kind, Key key, @Varint long version, byte[] value, SortKeyRange range) {
  /** What must hold. */
  public enum Kind {
    /** The record has {@code version}, or with 0 it is absent. */
    VERSION,
    /** The record has {@code value}. */
    VALUE,
    /** The record exists, and its value starts with {@code value}. */
    PREFIX,
    /** {@code range} has no record. */
    EMPTY_RANGE,
    /**
     * No record in {@code range} was put, was deleted or expired above the position {@code
     * version}.
     */
    UNCHANGED_RANGE,
    /**
     * The record is absent, and was not written above the position {@code version}. In a system
     * table, the delete of an absent record is a write too.
     */
    ABSENT_SINCE,
    /**
     * The record was not put or deleted, and did not expire, above the position {@code version}.
     */
    UNCHANGED_KEY
  }

  private static final byte[] NO_VALUE = {};

  public Condition {
    if (version < 0) {
      throw new IllegalArgumentException(
          "expected version=" + version + " of key=" + key + " is negative");
    }
    Limits.checkLimit("conditionValueBytes", value.length, Limits.MAX_VALUE_BYTES);
  }

  public static Condition ofVersion(Key key, long version) {
    return new Condition(Kind.VERSION, key, version, NO_VALUE, SortKeyRange.ALL);
  }

  public static Condition ofValue(Key key, byte[] value) {
    return new Condition(Kind.VALUE, key, 0, value, SortKeyRange.ALL);
  }

  public static Condition ofPrefix(Key key, byte[] prefix) {
    return new Condition(Kind.PREFIX, key, 0, prefix, SortKeyRange.ALL);
  }

  public static Condition ofEmptyRange(Key partition, SortKeyRange range) {
    return new Condition(Kind.EMPTY_RANGE, partition, 0, NO_VALUE, range);
  }

  public static Condition ofUnchangedRange(Key partition, SortKeyRange range, long position) {
    return new Condition(Kind.UNCHANGED_RANGE, partition, position, NO_VALUE, range);
  }

  public static Condition ofUnchangedKey(Key key, long position) {
    return new Condition(Kind.UNCHANGED_KEY, key, position, NO_VALUE, SortKeyRange.ALL);
  }

  public static Condition ofAbsenceSince(Key key, long position) {
    return new Condition(Kind.ABSENT_SINCE, key, position, NO_VALUE, SortKeyRange.ALL);
  }

  /** Returns the reads whose validation shows that {@code conditions} still hold. */
  public static ReadSet createReadSet(List<Condition> conditions) {
    long[] keyHashes = new long[conditions.size()];
    int keyCount = 0;
    List<RangeRead> ranges = new ArrayList<>();
    for (Condition condition : conditions) {
      if (condition.isOnRange()) {
        ranges.add(new RangeRead(condition.key.getPartitionHash(), condition.range));
      } else {
        keyHashes[keyCount++] = condition.key.getHash();
      }
    }
    return new ReadSet(ranges.isEmpty() ? keyHashes : Arrays.copyOf(keyHashes, keyCount), ranges);
  }

  /**
   * Checks {@code conditions}, and the record that they form with writes of {@code writeBytes}.
   *
   * @throws IllegalArgumentException if a limit is exceeded
   */
  public static void checkLimits(List<Condition> conditions, long writeBytes) {
    Limits.checkLimit("conditionCount", conditions.size(), Limits.MAX_RECORD_KEYS);
    long conditionBytes = 0;
    long readBytes = 0;
    for (Condition condition : conditions) {
      conditionBytes += condition.getSizeBytes();
      readBytes += Long.BYTES + condition.getRangeBytes();
    }
    Limits.checkLimit("conditionBytes", conditionBytes, Limits.MAX_RECORD_BYTES);
    Limits.checkLimit("transactionBytes", writeBytes + readBytes, Limits.MAX_RECORD_BYTES);
  }

  public boolean isOnRange() {
    return kind == Kind.EMPTY_RANGE || kind == Kind.UNCHANGED_RANGE;
  }

  /** Returns the {@link Outcome#causeHash} of a conflict with this condition. */
  public long getCauseHash() {
    return isOnRange() ? key.getPartitionHash() : key.getHash();
  }

  /** Returns a position that the snapshot of a comparison must include. */
  public long getMinimumPosition() {
    return kind == Kind.UNCHANGED_RANGE || kind == Kind.UNCHANGED_KEY ? version : 0;
  }

  /** Returns the size of the key, the value and the range. */
  public long getSizeBytes() {
    return key.getEncoded().length + value.length + getRangeBytes();
  }

  private long getRangeBytes() {
    return (long) range.from().length + range.to().length;
  }
}
