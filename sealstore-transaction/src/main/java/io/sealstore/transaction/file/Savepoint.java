package io.sealstore.transaction.file;

import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.LogHistory;
import java.util.Arrays;

/**
 * The point of a log at which the files hold a shard's state exactly, and the small parts of that
 * state.
 *
 * @param timeline the one that contains {@code offset} (rule 16)
 * @param bucketDigests the digest of the records of each of {@code buckets}
 * @param firstClusterOffset below it, every reader has discarded the verdicts
 * @param firstVerdictOffset from it on, the files hold the verdicts
 * @param requestOffset the last request for a checkpoint, which erases what was deleted before it
 * @param checkpointState what the reader knew of the checkpoints in the log
 */
public record Savepoint(
    long logId,
    LogHistory.Timeline timeline,
    long offset,
    BucketRange buckets,
    long[] bucketDigests,
    long firstClusterOffset,
    long firstVerdictOffset,
    long requestOffset,
    byte[] checkpointState) {
  /** Returns the timeline of {@code layout} that contains the released {@code offset}. */
  public static LogHistory.Timeline findTimeline(Layout layout, long offset) {
    return layout.history().issueWitness(layout.logId(), offset).timeline();
  }

  /**
   * Returns whether the log of {@code layout}, which has released this offset, has the prefix that
   * the files were derived from. Two histories of a log diverge only where a timeline starts.
   */
  public boolean isInHistory(Layout layout) {
    return logId == layout.logId()
        && layout.history().timelines().contains(timeline)
        && timeline.equals(findTimeline(layout, offset));
  }

  /** Returns the digest of the records of {@code range}, which lies within the buckets. */
  public long computeDigest(BucketRange range) {
    return Arrays.stream(bucketDigests, range.from() - buckets.from(), range.to() - buckets.from())
        .sum();
  }
}
