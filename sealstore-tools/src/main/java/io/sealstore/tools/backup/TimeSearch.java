package io.sealstore.tools.backup;

import io.sealstore.Position;
import io.sealstore.protocol.BucketRange;
import io.sealstore.transaction.format.BatchEntry;
import io.sealstore.transaction.format.EntryKind;
import java.time.Instant;

/**
 * Finds the first batch after a time. A gateway that does not know the time writes batches without
 * one, and only the rest of the log reveals a batch whose time came from clocks that were ahead.
 */
final class TimeSearch {
  private static final long NO_OFFSET = 0;

  /** A backup reads its last time before its last position, and from other clocks than commits. */
  private static final long MAX_REGRESSION_MILLIS = 10_000;

  private final long timeMillis;
  private final BatchEntry batch = new BatchEntry(BucketRange.ALL);
  private long nextOffset;

  /** The first batch without a time that no batch with a time has followed. */
  private long untimedOffset = NO_OFFSET;

  // The first offset that is after timeMillis, its time, and the lowest time that follows it.
  private long laterOffset = NO_OFFSET;
  private long laterMillis;
  private long lowestFollowingMillis;

  private boolean wasClockAhead;

  TimeSearch(long timeMillis) {
    this.timeMillis = timeMillis;
  }

  /** Ignores a batch that an earlier generation has covered. */
  void addBatch(long offset, byte[] entry) {
    if (offset < nextOffset) {
      return;
    }
    nextOffset = offset + 1;
    long batchMillis = BatchEntry.readTimeMillis(entry);
    boolean isReset = EntryKind.of(entry) == EntryKind.TIME_RESET;
    if (isReset && batchMillis <= timeMillis) {
      laterOffset = NO_OFFSET;
      wasClockAhead = false;
    }
    if (hasLaterOffset()) {
      if (batchMillis > 0) {
        lowestFollowingMillis = Math.min(lowestFollowingMillis, batchMillis);
      }
      // Without a reset, a lower time can be that of a delayed batch.
      wasClockAhead |= isReset && laterMillis - lowestFollowingMillis > MAX_REGRESSION_MILLIS;
    } else if (batchMillis > timeMillis) {
      setLaterOffset(offset, batchMillis);
    } else if (batchMillis > 0) {
      untimedOffset = NO_OFFSET;
    } else if (untimedOffset == NO_OFFSET && EntryKind.getVersion(entry) > 1) {
      batch.decodeEntry(entry);
      untimedOffset = batch.getSection().getRecordCount() > 0 ? offset : NO_OFFSET;
    }
  }

  /** Ends a generation. The {@code lastTimeMillis} of the first must not be before the time. */
  void addGenerationEnd(long lastOffset, long lastTimeMillis) {
    if (hasLaterOffset()) {
      wasClockAhead |= laterMillis - lastTimeMillis > MAX_REGRESSION_MILLIS;
    } else if (lastTimeMillis >= timeMillis) {
      setLaterOffset(lastOffset + 1, lastTimeMillis);
      if (lastTimeMillis == timeMillis) {
        untimedOffset = NO_OFFSET;
      }
    }
  }

  boolean hasLaterOffset() {
    return laterOffset != NO_OFFSET;
  }

  /** Returns the last position that is not after the time, unless the times leave that open. */
  long finishSearch() {
    if (!hasLaterOffset()) {
      throw new IllegalArgumentException(
          "time=" + Instant.ofEpochMilli(timeMillis) + " is after the end of the backup");
    }
    long lastPosition = Position.getSnapshotAt(laterOffset - 1);
    if (untimedOffset != NO_OFFSET) {
      throw new IllegalArgumentException(
          "commits after position=%d and through position=%d have no time, and may be before or after time=%s; restore to a position"
              .formatted(
                  Position.getSnapshotAt(untimedOffset - 1),
                  lastPosition,
                  Instant.ofEpochMilli(timeMillis)));
    }
    if (wasClockAhead) {
      throw new IllegalArgumentException(
          "the clocks read %s after position=%d and were set back later, so the following commits may be before or after time=%s; restore to a position, or to a time after 'reset-time'"
              .formatted(
                  Instant.ofEpochMilli(laterMillis),
                  lastPosition,
                  Instant.ofEpochMilli(timeMillis)));
    }
    return lastPosition;
  }

  private void setLaterOffset(long offset, long millis) {
    laterOffset = offset;
    laterMillis = millis;
    lowestFollowingMillis = millis;
  }
}
