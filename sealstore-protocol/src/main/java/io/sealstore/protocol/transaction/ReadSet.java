package io.sealstore.protocol.transaction;

import io.sealstore.Limits;
import java.util.List;

/** What a transaction read: the hashes of single keys, present or absent, and scanned ranges. */
public record ReadSet(long[] keyHashes, List<RangeRead> ranges) {
  public static final ReadSet EMPTY = new ReadSet(new long[0], List.of());

  public ReadSet {
    Limits.checkLimit("readCount", keyHashes.length + ranges.size(), Limits.MAX_RECORD_KEYS);
  }

  /** Returns what these reads count towards {@link Limits#MAX_RECORD_BYTES}. */
  public long getSizeBytes() {
    long sizeBytes = (long) keyHashes.length * Long.BYTES;
    for (int index = 0; index < ranges.size(); index++) {
      SortKeyRange range = ranges.get(index).range();
      sizeBytes += Long.BYTES + range.from().length + range.to().length;
    }
    return sizeBytes;
  }

  /** Returns the number of keys and ranges. */
  public int getCount() {
    return keyHashes.length + ranges.size();
  }

  public boolean isEmpty() {
    return keyHashes.length == 0 && ranges.isEmpty();
  }
}
