package io.sealstore;

/**
 * A point in the total order of commits: a log offset and a record's index in that entry. {@link
 * #value} preserves the order and can be passed between processes.
 */
public record Position(long value) implements Comparable<Position> {
  private static final int INDEX_BITS = 12;
  private static final int INDEX_MASK = (1 << INDEX_BITS) - 1;

  /** The highest index is reserved for snapshots. */
  public static final int MAX_RECORDS_PER_ENTRY = INDEX_MASK;

  /** Returns the {@link #value} of the record at {@code index} of the entry at {@code offset}. */
  public static long pack(long offset, int index) {
    return offset << INDEX_BITS | index;
  }

  /** Returns the {@link #value} of the snapshot that ends with the entry at {@code offset}. */
  public static long getSnapshotAt(long offset) {
    return pack(offset, INDEX_MASK);
  }

  /** Returns the log offset in {@code value}. */
  public static long getOffset(long value) {
    return value >>> INDEX_BITS;
  }

  /** Returns the log offset. */
  public long getOffset() {
    return getOffset(value);
  }

  /** Returns the index of the record in its entry. */
  public int getIndex() {
    return (int) (value & INDEX_MASK);
  }

  @Override
  public int compareTo(Position other) {
    return Long.compare(value, other.value);
  }

  @Override
  public String toString() {
    return getOffset() + ":" + getIndex();
  }
}
