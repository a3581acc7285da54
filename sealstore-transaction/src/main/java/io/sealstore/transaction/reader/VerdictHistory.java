package io.sealstore.transaction.reader;

import io.sealstore.protocol.transaction.EntryVerdicts;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The verdicts and counter results of the untrimmed log, as far as this reader has replayed it. A
 * batch of plain commits takes no memory.
 */
final class VerdictHistory {
  private final long maxBytes;
  private final NavigableMap<Long, EntryVerdicts> verdictsByOffset = new TreeMap<>();
  private long firstOffset;
  private long firstReplayedOffset;
  private long sizeBytes;

  VerdictHistory(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Returns the offset below which every reader has discarded the verdicts. */
  long getFirstClusterOffset() {
    return firstOffset;
  }

  /**
   * Returns the lowest offset whose verdicts are known, which is higher after a restored
   * checkpoint.
   */
  long getFirstOffset() {
    return Math.max(firstOffset, firstReplayedOffset);
  }

  void setFirstReplayedOffset(long offset) {
    firstReplayedOffset = offset;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  void addVerdicts(EntryVerdicts verdicts) {
    verdictsByOffset.put(verdicts.offset(), verdicts);
    sizeBytes += verdicts.getHeapBytes();
    while (sizeBytes > maxBytes) {
      discardBelow(verdictsByOffset.firstKey() + 1);
    }
  }

  void discardBelow(long offset) {
    firstOffset = Math.max(firstOffset, offset);
    while (!verdictsByOffset.isEmpty() && verdictsByOffset.firstKey() < firstOffset) {
      sizeBytes -= verdictsByOffset.pollFirstEntry().getValue().getHeapBytes();
    }
  }

  /** Returns null if {@code offset}, which must be known, holds nothing but plain commits. */
  @Nullable EntryVerdicts findVerdicts(long offset) {
    return verdictsByOffset.get(offset);
  }
}
