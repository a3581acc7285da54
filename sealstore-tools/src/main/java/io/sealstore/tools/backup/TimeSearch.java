package io.sealstore.tools.backup;

import io.sealstore.Position;
import io.sealstore.log.client.BarrierTime;
import io.sealstore.log.client.ClockReadings;
import io.sealstore.protocol.BucketRange;
import io.sealstore.transaction.format.BatchEntry;
import io.sealstore.transaction.format.EntryKind;
import java.time.Instant;

/**
 * Finds the cut: the first batch whose commit time is after a given time. It refuses the cut if the
 * clocks have read a lower time than that batch's after the batch was in the log.
 *
 * <p>The log's order does not tell when a batch was stamped, because a gateway can hold it during
 * an outage. The offset that its barrier round found does: the stamp is newer than that offset.
 */
final class TimeSearch {
  private static final long NO_OFFSET = 0;

  private final long timeMillis;
  private final BatchEntry batch = new BatchEntry(BucketRange.ALL);
  private long nextOffset;

  /** The last reset that is not after the time. Stamps from before it may be ahead. */
  private long resetOffset = NO_OFFSET;

  // The commits before the cut that have no time, and that no newer stamp has followed.
  private long firstUntimedOffset = NO_OFFSET;
  private long lastUntimedOffset = NO_OFFSET;

  private long cutOffset = NO_OFFSET;
  private long cutMillis;

  /** The last offset at which the clocks read a lower time than at the cut. */
  private long regressionOffset = NO_OFFSET;

  TimeSearch(long timeMillis) {
    this.timeMillis = timeMillis;
  }

  /** Ignores a batch that an earlier generation has covered. */
  void addBatch(long offset, byte[] entry) {
    if (offset < nextOffset) {
      return;
    }
    nextOffset = offset + 1;
    batch.decodeEntry(entry);
    long batchMillis = batch.getTimeMillis();
    if (batch.getKind() == EntryKind.TIME_RESET
        && batchMillis <= timeMillis
        && isStampedAfter(cutOffset)) {
      // The operator has confirmed the clocks, so all that precedes their reading is earlier.
      resetOffset = offset;
      cutOffset = NO_OFFSET;
      regressionOffset = NO_OFFSET;
    }
    if (hasCut()) {
      if (batchMillis > 0 && isStampedAfter(cutOffset)) {
        checkReading(offset, batchMillis);
      }
    } else if (batchMillis > timeMillis && isStampedAfter(resetOffset)) {
      cutOffset = offset;
      cutMillis = batchMillis;
    } else if (batchMillis > 0 && batchMillis <= timeMillis) {
      if (isStampedAfter(lastUntimedOffset)) {
        firstUntimedOffset = NO_OFFSET;
      }
    } else if (batch.getFormatVersion() > 1 && batch.getSection().getRecordCount() > 0) {
      firstUntimedOffset = firstUntimedOffset == NO_OFFSET ? offset : firstUntimedOffset;
      lastUntimedOffset = offset;
    }
  }

  /** The generation has every commit that was acknowledged until {@code lastTimeMillis}. */
  void addGenerationEnd(long lastOffset, long lastTimeMillis) {
    if (hasCut()) {
      if (lastOffset >= cutOffset) {
        checkReading(lastOffset, lastTimeMillis);
      }
    } else if (lastTimeMillis >= timeMillis) {
      cutOffset = lastOffset + 1;
      cutMillis = lastTimeMillis;
      if (lastTimeMillis == timeMillis) {
        firstUntimedOffset = NO_OFFSET;
      }
    }
  }

  boolean hasCut() {
    return cutOffset != NO_OFFSET;
  }

  /** Returns the last position before the cut, unless the times leave the cut open. */
  long finishSearch() {
    Instant time = Instant.ofEpochMilli(timeMillis);
    if (!hasCut()) {
      throw new IllegalArgumentException("time=" + time + " is after the end of the backup");
    }
    long lastPosition = Position.getSnapshotAt(cutOffset - 1);
    if (firstUntimedOffset != NO_OFFSET) {
      throw new IllegalArgumentException(
          "commits after position=%d and through position=%d have no valid time, and may be before or after time=%s; restore to a position"
              .formatted(Position.getSnapshotAt(firstUntimedOffset - 1), lastPosition, time));
    }
    if (regressionOffset != NO_OFFSET) {
      throw new IllegalArgumentException(
          "commits after position=%d and through position=%d may be before or after time=%s, because the clocks read %s at the first and less afterwards; restore to a position, or to a time after 'reset-time'"
              .formatted(
                  lastPosition,
                  Position.getSnapshotAt(regressionOffset),
                  time,
                  Instant.ofEpochMilli(cutMillis)));
    }
    return lastPosition;
  }

  /** A batch of format version 3 or lower names no round, so it counts as stamped at its offset. */
  private boolean isStampedAfter(long offset) {
    BarrierTime round = batch.getBarrierTime();
    return round.passedMillis() == 0 || round.offset() >= offset;
  }

  private void checkReading(long offset, long readingMillis) {
    if (cutMillis - readingMillis > ClockReadings.MAX_SPREAD_MILLIS) {
      regressionOffset = Math.max(regressionOffset, offset);
    }
  }
}
