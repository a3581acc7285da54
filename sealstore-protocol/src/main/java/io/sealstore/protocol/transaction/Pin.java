package io.sealstore.protocol.transaction;

import io.sealstore.Key;
import java.util.Arrays;
import java.util.List;

/**
 * Holds the records of a reservation's claim at the log time {@code timeMillis} (rule 13).
 *
 * @param keyHashes in ascending order
 */
public record Pin(long id, long timeMillis, long[] keyHashes, List<RangeRead> ranges) {
  /** The log time for which a pin lasts at most. It is part of the log format. */
  public static final long DURATION_MILLIS = 2000;

  public static Pin ofReads(long id, long timeMillis, ReadSet reads) {
    return new Pin(
        id, timeMillis, Arrays.stream(reads.keyHashes()).sorted().toArray(), reads.ranges());
  }

  public long getEndMillis() {
    return timeMillis + DURATION_MILLIS;
  }

  /** Returns whether this pin covers {@code key}, and began before {@code expiryMillis}. */
  public boolean keepsRecord(Key key, long expiryMillis) {
    return timeMillis < expiryMillis
        && (Arrays.binarySearch(keyHashes, key.getHash()) >= 0
            || ranges.stream().anyMatch(read -> containsKey(read, key)));
  }

  public static boolean containsKey(RangeRead read, Key key) {
    return read.partitionHash() == key.getPartitionHash()
        && read.range().contains(key.getEncoded(), key.getSortKeyOffset(), key.getSortKeySize());
  }
}
