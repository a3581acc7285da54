package io.sealstore.protocol.transaction;

/**
 * A {@link Condition} that does not hold at a snapshot.
 *
 * @param index that of the condition in its request
 * @param record the record at the condition's key. For a range, it has only the version and expiry
 *     time of a put or delete that violates the condition, or is {@link VersionedValue#OMITTED} if
 *     the reader has discarded the history since the condition's position. So is an absent record
 *     of {@link Condition.Kind#ABSENT_SINCE}.
 * @param hasValue false if {@code record} is absent or lacks its value
 */
public record Mismatch(int index, VersionedValue record, boolean hasValue) {
  /** The values in one reader's reply. They need no share of a connection's read window. */
  public static final int MAX_VALUE_BYTES = 16 << 10;

  public Mismatch withIndex(int newIndex) {
    return new Mismatch(newIndex, record, hasValue);
  }
}
