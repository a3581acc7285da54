package io.sealstore.transaction.reader;

import io.sealstore.Position;
import io.sealstore.transaction.store.RecordStore;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.LongUnaryOperator;

/**
 * The digest of a store's records at each of the last offsets. A write that is applied late
 * corrects those from its own offset on, so they do not depend on what was in memory.
 */
final class RecordDigests {
  private final RecordStore store;

  /** A ring, indexed by offset. The store's tasks write it. */
  private final long[] digests;

  /** What the ring lacks from each offset on. The store's tasks write it. */
  private final NavigableMap<Long, Long> correctionsByOffset = new TreeMap<>();

  private long lastOffset;

  RecordDigests(RecordStore store, int offsetCount) {
    this.store = store;
    this.digests = new long[offsetCount];
  }

  /** Notes the digest after the writes so far. */
  void addOffset(long offset) {
    lastOffset = offset;
    int index = getIndex(offset);
    store.submitTask(() -> digests[index] = store.getDigest());
  }

  /** Returns the task that takes the change of the digest by a late write at {@code position}. */
  LongConsumer prepareCorrection(long position) {
    long endOffset = lastOffset + 1;
    return change -> {
      correctionsByOffset.merge(Position.getOffset(position), change, Long::sum);
      correctionsByOffset.merge(endOffset, -change, Long::sum);
    };
  }

  /** Derives all digests from the present one, and from what each offset has added to it. */
  void deriveDigests(LongUnaryOperator getChange) {
    long digest = store.getDigest();
    correctionsByOffset.clear();
    for (long offset = lastOffset; offset >= getFirstOffset(); offset--) {
      digests[getIndex(offset)] = digest;
      digest -= getChange.applyAsLong(offset);
    }
  }

  /** Every write through {@code offset} must have been applied. */
  long getDigest(long offset) {
    applyCorrections();
    return digests[getIndex(offset)];
  }

  /** Bounds the memory of the corrections. */
  void applyCorrections() {
    store.flushWrites();
    long correction = 0;
    long offset = getFirstOffset();
    for (var entry : correctionsByOffset.entrySet()) {
      for (offset = correction == 0 ? Math.max(offset, entry.getKey()) : offset;
          offset < entry.getKey();
          offset++) {
        digests[getIndex(offset)] += correction;
      }
      correction += entry.getValue();
    }
    correctionsByOffset.clear();
  }

  private long getFirstOffset() {
    return Math.max(0, lastOffset - digests.length + 1);
  }

  private int getIndex(long offset) {
    return (int) (offset % digests.length);
  }
}
