package io.sealstore.protocol.log;

import io.sealstore.Position;
import java.util.List;
import java.util.stream.Stream;

/**
 * The commits of a primary and its standby, as clients see them (rule 19).
 *
 * @param id what clients get instead of a log id. A failover changes it.
 * @param termKey signs each {@link SignedTerm}. A status omits it.
 * @param lostRanges the gaps of the newest failovers, oldest first
 */
public record SharedHistory(long id, long termKey, List<LostRange> lostRanges) {
  public static final SharedHistory NONE =
      new SharedHistory(LogIds.NONE, LogHistory.NO_KEY, List.of());

  private static final int MAX_LOST_RANGE_COUNT = 32;

  /**
   * The former primary of {@code historyId} may have commits in {@code [startOffset, endOffset)}.
   */
  public record LostRange(long historyId, long startOffset, long endOffset) {
    public long getFirstPosition() {
      return Position.getSnapshotAt(startOffset - 1) + 1;
    }

    /** The last offset of a gap is not lost: it is the first snapshot after the failover. */
    public long getLastPosition() {
      return Position.getSnapshotAt(endOffset - 2);
    }

    public boolean containsPosition(long position) {
      return getFirstPosition() <= position && position <= getLastPosition();
    }
  }

  public boolean isLost(long position) {
    for (int index = 0; index < lostRanges.size(); index++) {
      if (lostRanges.get(index).containsPosition(position)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the number of offsets in {@code (fromOffset, toOffset]} outside the lost ranges. */
  public long countEntries(long fromOffset, long toOffset) {
    long entryCount = toOffset - fromOffset;
    // A standby that had not copied an earlier gap starts its own below or inside that one.
    long endOffset = toOffset + 1;
    for (int index = lostRanges.size() - 1; index >= 0; index--) {
      LostRange range = lostRanges.get(index);
      entryCount -=
          Math.max(
              0,
              Math.min(endOffset, range.endOffset) - Math.max(fromOffset + 1, range.startOffset));
      endOffset = Math.min(endOffset, range.startOffset);
    }
    return entryCount;
  }

  public SharedHistory withId(long newId) {
    return new SharedHistory(newId, termKey, lostRanges);
  }

  public SharedHistory withTermKey(long key) {
    return new SharedHistory(id, key, lostRanges);
  }

  SharedHistory withLostRange(LostRange range) {
    return new SharedHistory(
        id,
        termKey,
        Stream.concat(lostRanges.stream(), Stream.of(range))
            .skip(Math.max(0, lostRanges.size() + 1 - MAX_LOST_RANGE_COUNT))
            .toList());
  }

  /** Omits the key. */
  @Override
  public String toString() {
    return "SharedHistory[id=" + Long.toHexString(id) + ", lostRanges=" + lostRanges + "]";
  }
}
