package io.sealstore.client;

import io.sealstore.Key;
import io.sealstore.protocol.transaction.SortKeyRange;
import java.util.Arrays;

/**
 * An immutable selection of records in one partition, ordered by the unsigned bytes of their sort
 * keys. By default it selects the whole partition in ascending order. With both a range and a
 * prefix, it selects the sort keys that match both.
 */
public final class ScanQuery {
  private final Key partition;
  private final SortKeyRange range;
  private final SortKeyRange prefixRange;
  private final int limit;
  private final boolean isReverse;

  private ScanQuery(
      Key partition, SortKeyRange range, SortKeyRange prefixRange, int limit, boolean isReverse) {
    this.partition = partition;
    this.range = range;
    this.prefixRange = prefixRange;
    this.limit = limit;
    this.isReverse = isReverse;
  }

  /** Selects the partition of {@code key}, whose sort key is ignored. */
  public static ScanQuery ofPartition(Key key) {
    Key partition = key.getSortKeySize() == 0 ? key : key.withSortKey(new byte[0]);
    return new ScanQuery(partition, SortKeyRange.ALL, SortKeyRange.ALL, Integer.MAX_VALUE, false);
  }

  /** Selects the partition {@code partitionKey} of {@code table}. */
  public static ScanQuery ofPartition(String table, String partitionKey) {
    return ofPartition(Key.of(table, partitionKey));
  }

  /**
   * Returns a copy that selects the sort keys from {@code from}, inclusive, to {@code to},
   * exclusive, in either order of traversal. An empty bound is no bound. They replace an earlier
   * range, and a prefix still applies.
   */
  public ScanQuery withRange(byte[] from, byte[] to) {
    return new ScanQuery(
        partition, new SortKeyRange(from.clone(), to.clone()), prefixRange, limit, isReverse);
  }

  /** As {@link #withRange(byte[], byte[])}, with bounds that are encoded as UTF-8. */
  public ScanQuery withRange(String from, String to) {
    return withRange(Key.encodeText("from", from), Key.encodeText("to", to));
  }

  /**
   * Returns a copy that selects the sort keys that start with {@code prefix}. It replaces an
   * earlier prefix, and a range still applies.
   */
  public ScanQuery withPrefix(byte[] prefix) {
    int size = prefix.length;
    while (size > 0 && prefix[size - 1] == (byte) 0xFF) {
      size--;
    }
    byte[] to = Arrays.copyOf(prefix, size);
    if (size > 0) {
      to[size - 1]++;
    }
    return new ScanQuery(partition, range, new SortKeyRange(prefix.clone(), to), limit, isReverse);
  }

  /** As {@link #withPrefix(byte[])}, with a prefix that is encoded as UTF-8. */
  public ScanQuery withPrefix(String prefix) {
    return withPrefix(Key.encodeText("prefix", prefix));
  }

  /** Returns a copy that selects at most the first {@code limit} records in its order. */
  public ScanQuery withLimit(int limit) {
    if (limit <= 0) {
      throw new IllegalArgumentException("limit=" + limit + " is not positive");
    }
    return new ScanQuery(partition, range, prefixRange, limit, isReverse);
  }

  /** Returns a copy that traverses its range in descending order. */
  public ScanQuery withReverseOrder() {
    return new ScanQuery(partition, range, prefixRange, limit, true);
  }

  /** Returns the key with an empty sort key in the selected partition. */
  public Key getPartition() {
    return partition;
  }

  /** Returns a copy of the inclusive lower bound of both range and prefix. */
  public byte[] getFrom() {
    boolean isRangeTighter = Arrays.compareUnsigned(range.from(), prefixRange.from()) > 0;
    return (isRangeTighter ? range : prefixRange).from().clone();
  }

  /** Returns a copy of the exclusive upper bound of both, which is empty if there is none. */
  public byte[] getTo() {
    boolean isRangeTighter =
        prefixRange.to().length == 0
            || (range.to().length > 0 && Arrays.compareUnsigned(range.to(), prefixRange.to()) < 0);
    return (isRangeTighter ? range : prefixRange).to().clone();
  }

  /** Returns the maximum number of records. */
  public int getLimit() {
    return limit;
  }

  /** Returns whether the order is descending. */
  public boolean isReverse() {
    return isReverse;
  }
}
