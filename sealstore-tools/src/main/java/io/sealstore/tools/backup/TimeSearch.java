package io.sealstore.tools.backup;

import io.sealstore.Position;
import io.sealstore.protocol.BucketRange;
import io.sealstore.transaction.format.BatchEntry;
import io.sealstore.transaction.format.EntryKind;
import java.time.Instant;

/**
 * Finds the first batch after a time. A gateway that does not know the time writes batches without
 * one.
 */
final class TimeSearch {
  private static final long NO_OFFSET = 0;

  private final long timeMillis;
  private final BatchEntry batch = new BatchEntry(BucketRange.ALL);

  /** The first batch without a time that no batch with a time has followed. */
  private long untimedOffset = NO_OFFSET;

  TimeSearch(long timeMillis) {
    this.timeMillis = timeMillis;
  }

  /** Returns whether the next batch {@code entry} is after the time. */
  boolean checkBatch(long offset, byte[] entry) {
    long batchMillis = BatchEntry.readTimeMillis(entry);
    if (batchMillis > timeMillis) {
      return true;
    }
    if (batchMillis > 0) {
      untimedOffset = NO_OFFSET;
    } else if (untimedOffset == NO_OFFSET && EntryKind.getVersion(entry) > 1) {
      batch.decodeEntry(entry);
      untimedOffset = batch.getSection().getRecordCount() > 0 ? offset : NO_OFFSET;
    }
    return false;
  }

  /** Returns {@code lastPosition}, unless a batch through it may be after the time. */
  long finishSearch(long lastPosition) {
    if (untimedOffset != NO_OFFSET) {
      throw new IllegalArgumentException(
          "commits after position=%d and through position=%d have no time, and may be before or after time=%s; restore to a position"
              .formatted(
                  Position.getSnapshotAt(untimedOffset - 1),
                  lastPosition,
                  Instant.ofEpochMilli(timeMillis)));
    }
    return lastPosition;
  }
}
